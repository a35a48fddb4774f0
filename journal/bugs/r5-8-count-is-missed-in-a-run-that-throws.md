# A count of wrong PINs started again after each throw

**Found** by an independent check of [the rule for a module's state](../module-state.md), before its release.

**How it showed.** A workflow counted wrong PINs in its module, and threw for each. It deployed, the card never locked, and nothing said why.

**Cause.** Only runs that committed or called `abort` were checked, and foresight lost a list's items at `.entries()`.

**Fix.** A run that throws is checked too, and foresight follows `.entries()`.

**Cost.** Such a run has its hot pages compared, and is repeated once if it changed something and its bundle has packages. If its own code made a change, the message about that replaces what it threw.

**Tests.** `a_run_that_throws_is_told_only_of_its_own_changes`, and the last program of `state/harmful.txt`.
