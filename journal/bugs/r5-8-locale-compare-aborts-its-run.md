# `localeCompare` with a locale aborted its run

**Found** before the release of [the rule for a module's state](../module-state.md), by a test of refused locales, once runs that throw were checked.

**How it showed.** Code with `a.localeCompare(b, "en")` deployed, and each run was aborted for changing a global.

**Cause.** The prelude remembers the latest collation, in a variable that was inside a block. Only the variables of its top level are named before the globals are, so this one was held by `globalThis`, and guarded. The tests of locales allow `globalThis`, which hid that.

**Fix.** The variable is at the top level.

**Not chosen.** To name the prelude's closures before the globals would still have failed where a module keeps `String.prototype` in a variable.

**Cost.** None.

**Test.** `a_built_in_changes_nothing_that_is_guarded`, which allows nothing.
