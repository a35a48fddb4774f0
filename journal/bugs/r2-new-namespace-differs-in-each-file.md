# A namespace was another object in each file

**Found by** an independent check of the language's fixes.

**How it showed.** Where `tsc` makes CommonJS, two files' `import * as card` were not equal, and a run committed the wrong fee.

**Cause.** Each importer's stand-in made an object of its own.

**Fix.** One module for each file makes the object, in a hoisted function. Each importer's stand-in calls that, since a shared constant would not yet be set in a cycle.

**Cost.** One more small module for each such file.

**Tests.** `a_namespace_is_one_object_in_every_file_even_in_a_cycle`.
