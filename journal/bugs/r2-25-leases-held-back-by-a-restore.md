# A restored first shard held leased events back

**Found by** an independent check of events, on two PostgreSQL shards.

**How it showed.** Events with a lease of 1 s came again only after as long as the dump was old.

**Cause.** Leases go by the meta shard's logical clock, which went back. The other shard kept their ends.

**Fix.** A restored log shows a gap in wall time, and then a new incarnation. The clock of leases then makes up that gap. The logical clock itself is left alone, since the archive's ticks and both horizons go by it.
Ending every lease at a new incarnation would be simpler, but would give an event to a second consumer before its `leaseMs` had passed.

**Cost.** That made every restart of PostgreSQL run leases down, and [was narrowed](r2-new-postgres-restart-runs-leases-down.md).

**Test.** `the_lease_clock_makes_up_the_time_that_a_restored_meta_shard_has_lost`
