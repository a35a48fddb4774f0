# A restart of PostgreSQL ran events' leases down

**Found by** an independent check of the fixes to clocks.

**How it showed.** After a clean stop of 22 s, an event with a lease of 20 s went to a second consumer at once.

**Cause.** The clock of leases made up the gap before every new incarnation, and each restart is one.

**Fix.** The gap counts only if other shards know of tenures that the meta shard does not. Otherwise each worker says the most that it has read of that clock, which is never left behind it.

**Cost.** If no worker outlasts a restore of the first shard, and no tenure since its dump has left a trace, leased events are still held back.

**Test.** `an_outage_that_ends_in_a_new_incarnation_runs_no_lease_down`. `it_does_so_when_no_worker_and_no_tenure_tells_of_that_time` is expected to fail.

That fix at first brought [the held-back leases](r2-25-leases-held-back-by-a-restore.md) back on real processes, since a worker that starts afresh forgot its last reading too. It now keeps that one number: `a_lease_is_not_lengthened_by_the_time_that_the_meta_shard_has_lost`.
