# A `const enum` showed in its namespace

**Found by** an independent check of the language's fixes.

**How it showed.** A sum of `Object.values(fees)` took in an enum that `tsc` erases.

**Cause.** The stand-in listed every export.

**Fix.** Where `tsc` makes CommonJS, an erased enum is not enumerable. It cannot be left out, since `fees.Kind.Ride` is read from the same object. So `"Kind" in fees` is still true, and the namespace of an ES module, which has no stand-in, still lists it.

**Cost.** None.

**Tests.** `a_namespace_lists_no_const_enum_that_tsc_erases`, and `an_erased_const_enum_is_not_found_by_its_name`, which is expected to fail.
