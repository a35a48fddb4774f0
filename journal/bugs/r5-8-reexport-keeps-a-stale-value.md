# A re-export kept a stale CommonJS value

**Found** by an independent check of the core.

**How it showed.** A package set its `fee` to 7 through a helper, `apply(exports, fee)`. Through the user's `export { fee } from`, the run charged 1.

**Cause.** An ES module can pass on only a copy, so the deploy refuses a name that may change. It took an assignment to a parameter or a local alias for one to some other object.

**Fix.** If a file lets its exports or a `this` go anywhere, such assignments count too, in that file and in those that it requires. Syntax can never show every way, so the entry now also ends by comparing each copy that was passed on with its original. That is exact for whatever the top level did.

**Not chosen.** An accessor on the exports would keep the copy fresh, but packages can see it, and `defineProperty` or `delete` would undo it.

**Cost.** A few more re-exports are refused, with the advice to import the name where it is used. A package that assigns a name only during a run, by means that syntax does not show, is still missed.

**Tests.** `a_name_of_commonjs_that_may_change_is_not_exported_again` and `a_name_of_commonjs_that_the_top_level_has_changed_by_any_means_is_not_exported_again`.
