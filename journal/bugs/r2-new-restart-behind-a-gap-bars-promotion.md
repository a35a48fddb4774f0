# A standby behind a gap could not be promoted after its store restarted

**Found by** an independent check of the operator's tools.

**How it showed.** The primary died in a gap, before its next base. After a restart of its PostgreSQL, the standby said for good that it had no whole cut.

**Cause.** It began again from the archive's latest moment, which is refused in a gap.

**Fix.** It begins again from the latest base that there is.

**Cost.** None.

**Test.** `a_standby_whose_store_restarts_behind_a_gap_with_no_base_can_still_be_promoted`.
