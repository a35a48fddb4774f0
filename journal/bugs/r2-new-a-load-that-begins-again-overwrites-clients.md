# A load that began again overwrote what clients had written

**Found by** an independent check of the operator's tools.

**How it showed.** The first shard was restored from during a restore, or from before a promotion. The load went on, and 50 of 50 later writes on the shard that was never restored went back to their old values.

**Cause.** Only the membership service knew that the load had ended. It took a token above every shard's, at once or by crossing a gap.

**Fix.** A shard says whether its load has ended. A restore then runs again with its old token, and a standby [writes nothing to that shard](r2-new-reopened-standby-overwrites-an-intact-shard.md).
It opens again by itself, at the cut that it noted in the archive when it first did.

**Cost.** One small object for each promotion, which earlier releases ignore. `BeginLoad` has a second reply, which a worker of an earlier release takes for an error.

**Test.** `a_promoted_standby_opens_again_where_it_did_though_its_primary_has_made_a_base_since` and `a_restore_that_is_run_again_overwrites_nothing_that_a_client_wrote_after_its_end`.
