# After a loss of power, the old primary could not show the lost payments

**Who found it.** An independent check of the operator's tools.

**How it showed.** The recipe "Find the lost payments" gave a gap, and none of ten payments, though the disks were whole.

**The cause.** A succession ends the timeline, since the store may have gone back. The journals were then written back and trimmed, with no upload.

**The fix.** Salvage uploads what a journal has from before the new timeline's first cut. A replaced primary's feed gives those segments, and those that were uploaded and never got a cut, before the line for the gap.

**What we rejected.** Finishing the old timeline from the journals would make cuts that may lack a transaction which others in them have read. Giving the leftovers in every feed would hand live readers a state that never was, to no purpose, since they must export again anyway.

**What it cost.** Such a journal is trimmed only once the bucket has it. The feed holds one tick's leftovers in memory at a time. If the store did lose commits, a split value's total in these lines may be wrong, which the gap covers.

**Test.** `a_primary_that_lost_its_power_gives_the_commits_that_its_standby_lacks`.
