# A load that was ending opened without what a shard had lost

**Found by** an independent check of the operator's tools. A shard went back while a restore was ending, and the cluster opened with a part of the data.

**Cause.** A new incarnation doubted only a load that was still loading.

**Fix.** Before it completes a succession, a worker puts a restore that is ending back to loading, so that is doubted too.

**Cost.** After a restart of PostgreSQL in that moment, a restore must be run again.

**For a standby.** The first fix doubted its load too. An independent check then lost events and timers by a clean restart of one shard: the outboxes had been turned into chunks and deleted, and loading again swept those chunks away. That is worse, so it was undone.

It is now doubted if [a shard lacks the end of its load](r2-new-later-shard-is-not-loaded-again.md), and reads the outboxes from the archive, which costs one more pass over the base. Keeping them until the end would not have served a shard that goes back later.

Reading found three ways for a late worker to end a load that had begun again. So a worker ends only the load that it loaded, a succession doubts one that is loading before it completes, and a PostgreSQL shard takes no end from an earlier incarnation.

**Test.** `a_restore_that_was_ending_begins_again_if_a_shard_has_gone_back`, `a_standby_that_was_ending_loads_a_shard_again_that_has_gone_back`, `no_event_or_timer_is_lost_if_the_store_restarts_or_goes_back_while_a_promotion_ends`, `an_earlier_incarnation_does_not_end_a_load_that_the_next_has_begun_again`.
