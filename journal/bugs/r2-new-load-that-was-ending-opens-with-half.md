# A load that was ending opened without what a shard had lost

**Found by** an independent check of the operator's tools. A shard went back while a restore was ending, and the cluster opened with a part of the data.

**Cause.** A new incarnation doubted only a load that was still loading.

**Fix.** Before it completes a succession, a worker puts a restore that is ending back to loading, so that is doubted too.

**Cost.** After a restart of PostgreSQL in that moment, a restore must be run again.

**Open for a standby.** The first fix doubted its load too. An independent check then lost events and timers by a clean restart of one shard: the outboxes had been turned into chunks and deleted, and loading again swept those chunks away. That is worse, so it was undone. Outboxes would have to stay until the load has ended.

**Test.** `a_restore_that_was_ending_begins_again_if_a_shard_has_gone_back`. Expected to fail: `a_standby_that_was_ending_loads_a_shard_again_that_has_gone_back`.
