# `require` ran a module early, or fell back in silence

**Found by** an independent check of the clients and the language.

**How it showed.** A fixture that was required only in tests ran in production. A `require` of a computed name threw, and its `catch` went on with a default.

**Cause.** A required ES module is linked as an import, and only fixed names are in a deployment.

**Fix.** The check of the order of effects compares ours with Node's, taking each uncertain `require` as made in place, last and never. A computed name in the project's own files fails the deploy, and so does a `require` in a file that only `tsc` would make CommonJS of. Evaluating a module on demand would need a function that older workers lack.

A package's computed `require` still throws. To refuse it, or to end the run, would stop packages that only probe for Node's modules or for a locale, and work without.

**Cost.** Some sound orders are refused, since effects are judged from syntax.

**Tests.** `a_required_module_runs_when_node_would_run_it_or_fails_the_deploy` and `a_require_that_could_only_throw_fails_the_deploy`.

**Since.** What this left open [is now refused](r3-12-not-as-tsc.md), and that entry has the present tests.
