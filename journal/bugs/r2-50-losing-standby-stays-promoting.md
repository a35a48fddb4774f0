# The loser of a race between two standbys stayed `promoting`

**Found by** an independent check of the standby.

**How it showed.** Its `standby promote` waited until its timeout, and said that the promotion went on. Its status advised following the winner's archive, which was refused.

**Cause.** Another's claim was one more trouble to try again after.

**Fix.** A standby with that trouble is `following`. The command fails at once, and says to make a new standby. Moving it to the winner's archive would load every key again all the same.

**Cost.** None.

**Test.** `a_standby_that_loses_the_race_is_no_longer_being_promoted`.
