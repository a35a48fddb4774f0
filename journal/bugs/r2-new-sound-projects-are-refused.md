# Projects that ran rightly were refused

**Found by** an independent check of the language's fixes, before their release.

**How it showed.** A `new Map()` above a re-export, any whole use of a namespace, a `const enum` beside a `new Set()`, a target of ES5 and a missing base each failed the deploy. Yet an import of a `const enum` could load its file too early, or through `import *`, in silence.

**Cause.** The checks looked at one file, and took any call for an effect.

**Fix.** Namespaces, `const enum`s, ES5 and the older settings for imports are obeyed. What is left is judged on the whole graph, and only statements that reach what files share count. A missing base leaves in doubt only what the file does not set. [The same answers as Node](../same-as-node.md#tsconfigjson) has each.

**Cost.** Effects are still judged from syntax. A call of another of the project's files counts as a change if the caller's imports lead to any state, and a package's call whose result is used does not. Only compiling to CommonJS would be exact.

**Tests.** Those of `tests/runtime/settings.rs`.
