# A healthy primary was stopped for a standby that could not take over

**Found by** an independent check of the standby and the archive.

**How it showed.** A standby that was behind a gap, at a damaged cut, or nearly out of disk stopped its primary for good. Then neither served, or the standby opened without all since the gap.

**Cause.** The checks ran once, when the command was given, and not when the primary was stopped. "Caught up" meant with what had been released, and a damaged cut never is. Nothing looked at the disks.

**Fix.** The standby claims only when it has loaded all that the primary had, and has just checked the remaining cuts, the code, the tokens, its disks and that every group of its store answers. A gap after that is crossed.

**Cost.** A promotion waits for the archive's lag before the primary stops. A standby whose disks are nearly full stops loading.

**Test.** `a_standby_that_is_stuck_at_a_damaged_cut_leaves_the_primary_serving_until_it_is_mended`, and the simulation.
