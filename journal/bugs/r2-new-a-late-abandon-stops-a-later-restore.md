# A late `restore --abandon` stopped a later restore

**Found by** an independent reading of the operator's tools.

**How it showed.** The command timed out while its call was held up, and the restore was run again. The call then arrived, and abandoned that restore for good.

**Cause.** The call said nothing of which restore it meant.

**Fix.** It names the load's revision, as the command saw it, and each run of `restore` raises that. Naming the source would not tell two runs of one backup apart. While the command lives, it tries again with each newer revision.

**Cost.** One more call. A restore that keeps getting on faster than a round trip must be stopped before it can be abandoned. The rule holds from cluster version 23.

**Test.** `a_late_abandon_stops_no_restore_that_has_begun_or_gone_on_since`.
