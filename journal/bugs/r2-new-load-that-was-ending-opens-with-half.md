# A load that was ending opened without what a shard had lost

**Found by** an independent check of the operator's tools. A shard went back while a restore was ending, and the cluster opened with a part of the data.

**Cause.** A new incarnation doubted only a load that was still loading.

**Fix.** Before it completes a succession, a worker puts a load that is ending back to loading, so that is doubted too.

**Cost.** After a restart of PostgreSQL in that moment, a restore must be run again, and a standby loads again.

**Test.** `a_standby_that_was_ending_loads_a_shard_again_that_has_gone_back`.
