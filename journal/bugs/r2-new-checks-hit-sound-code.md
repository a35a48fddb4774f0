# New checks of the language hit sound code

**Found by** an independent check of the fixes to the compiler, `tx` and the clients, before any was released.

| How it showed | Cause | Fix |
|---|---|---|
| A stored workflow threw at `atMs: (last ?? 0) + DAY`. | Every time before 2001 was refused. | [Only one that looks like seconds is](r2-new-time-in-seconds-deletes-the-key.md). |
| `mapValues(keys, tx.get)` threw. | A callback was told by its arguments, which may be anything. | A surplus is refused where the caller's instruction is a call of a method, or where it is an object of options. |
| A package's `./rates` gave `rates.json`, and not `rates.ts`. | Any file that Node could find replaced a source. | For an import, only the source's own build does. |
| `import *` lost a class's getters, and `default`. | It followed `tsc`, where the manual promised more. | It inherits again, and has a `default` if the file reads one. |
| A package needed `buffer`, since another was doubled. | One flag chose the builds of all. | It is chosen for each package. |
| The TypeScript client refused a class that calls `Reflect.set(this, …)`. | Any `.set(this,` passed for a `WeakMap`'s. | The class must also call its `.get(this)`. |

Marking new bundles, and checking only those, was rejected. It needs a new format, and the same code would break at its next deploy.

**Cost.** A surplus goes unnoticed where a method was taken off `tx` first.

**Tests.** `a_length_after_time_zero_means_at_once`, `a_method_of_tx_may_be_called_back_by_anything`, `an_import_in_a_package_takes_a_module_before_json_of_its_name`, `a_namespace_has_its_default_and_what_it_inherits_by_any_settings`, `a_package_that_would_be_doubled_changes_the_build_of_no_other`, and "a private field is found however its class is written, and only in code".
