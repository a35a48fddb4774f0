# A promoted standby that went back was closed for good

**Found by** an independent check of the operator's tools.

**How it showed.** Its first shard was restored from a dump of before the promotion. It followed again, and `promote` said that another standby had been promoted.

**Cause.** The name that it claimed the archive with was drawn during the promotion, so the restore forgot it.

**Fix.** It is drawn when the standby begins to follow. One that finds its own claim is not loaded anew, which would delete its later commits, and `promote` opens it again.

**Cost.** None.

**Test.** `a_standby_that_goes_back_to_before_its_promotion_can_be_promoted_again`.
