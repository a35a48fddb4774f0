# A file beside the project got other settings than `tsc`'s

**Found by** an independent check of the language's fixes, before their release.

**How it showed.** A wallet's class in `lib/`, beside `app/`, lost its fields, and a top-up replaced the balance.

**Cause.** Each file was given the nearest `tsconfig.json`, even one that lists no files. `tsc` compiles all that a project imports by that project's.

**Fix.** A file takes its importer's project, unless a project that it references lists the file, or the file is a linked package's. A `tsconfig.json` that lists nothing gives no settings. `paths` are still found as an editor finds them.

**Cost.** None.

**Tests.** `a_project_compiles_what_it_imports_but_for_its_references_and_packages`.
