# `tsconfig.json` was read only for paths

**Found by** an independent check of the runtime.

**How it showed.** With `useDefineForClassFields` off, a field that was only declared erased the balance that a base class had filled in. With `verbatimModuleSyntax`, a file that registers a tax was never loaded.

**Cause.** Every file was transformed with oxc's defaults.

**Fix.** Each file gets the settings of the project that `tsc` would compile it in, with what they imply. What cannot be obeyed fails the deploy. If a base is missing, the file is compiled both ways, and fails unless they agree. [The same answers as Node](../same-as-node.md#tsconfigjson) lists every setting.

**Cost.** Some projects that deployed now fail, with the line and a remedy. A stored deployment is already compiled, so it changes only when it is deployed again.

**Tests.** Those of `tests/runtime/settings.rs`, and `generated_classes_are_as_tsc_compiles_them`. They run `tsc`.
