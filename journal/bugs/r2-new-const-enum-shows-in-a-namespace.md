# A `const enum` showed in its namespace

**Found by** an independent check of the language's fixes.

**How it showed.** A sum of `Object.values(fees)` took in an enum that `tsc` erases.

**Cause.** The stand-in listed every export.

**Fix.** A namespace that is used as a whole has no such member, whatever `tsc` would make of its file. A proxy still gives the enum to whoever names it, since `fees.Kind.Ride` is read from the same object. So `fees[name]` finds it too, if `name` is `"Kind"`.

A proxy cannot tell the two reads apart. Respelling the written ones was weighed and not built: the namespace may come through a variable or `export * as`, which only types would show, and those reads would then throw.

**Cost.** Traces leave such a namespace to the interpreter.

**Tests.** `a_namespace_lists_no_const_enum_that_tsc_erases` and `an_erased_const_enum_is_not_found_by_its_name`.

**Since.** What this left open [is now refused](r3-12-not-as-tsc.md), and that entry has the present tests.
