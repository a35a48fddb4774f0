# On a slow S3, a planned promotion leaves neither cluster serving for minutes

**Found by** an independent check of the fixes to promotion and the archive. The promotion is now refused, and the lag was [mended later](../archive-lag.md).

**How it showed.** S3 answered each of an idle primary's calls late. Neither cluster served for 12 s at 0.3 s a call, for 75 s at 0.6 s, and for over 131 s at 1.2 s.

**Cause.** A cut is made each half second, and cuts are put one at a time. On a slower S3 they fall ever further behind, and the primary waits twice for them to reach the present.

**Options.** Only the last was built.
- Putting several cuts at once lets a primary that dies leave a hole before its last cut. Standbys and restores of every release take the last that is listed, and would stop at that hole.
- One object for several cuts mends the cause, and needs a new format of archive.
- If the standby made no claim while the lag grows, the primary would serve on. But a promotion cannot be taken back, and could then be ended only by killing the primary, which loses commits. So the command first watches the lag for up to 8 s, and refuses with no effect if it is over 5 s and has grown by more than 1.5 s. If it begins to grow only later, the standby makes no claim until it is back down.

**Test.** `a_primary_is_not_stopped_while_its_cuts_fall_ever_further_behind`, `a_planned_promotion_is_refused_while_a_large_lag_grows_and_not_while_it_is_steady`.
