# PostgreSQL's tables were checked once, and its standbys now and then

An independent check of the core made `leaseflow.entries` unlogged beneath a running worker. The worker went on acknowledging writes, and a careful failover lost the last 25 to 49.
It was also [known](r3-8-postgres-counts-what-it-has-not-checked.md) that a standby counted for up to a second after its `fsync` was turned off.

**Cause.** `life_of` looked at the tables only as a worker joined. A standby's settings were read four times a second, and believed for one.

**Fix.** Each call of a worker ends with the same look at the tables, in the same round trip: that none is unlogged or emptied, and that each has its primary key.
And each standby that counts confirms the commit itself, in a statement that also reads its settings. A relayed standby always did that, so the timer, the age and the guess of who follows directly are deleted.

**Cost.** Each call takes one more round trip, to a standby, unless workers have `--trust-standby-names`. The look at the tables is one more prepared statement.
We did not measure either under load. Asking the standby while the commit is on its way would save the round trip, but would pass a commit that is flushed just after a reload.

**Tests.** `no_call_is_answered_while_any_table_is_unlogged_or_emptied`. The two tests of a standby's settings no longer allow a second, and end in `_at_once`.
The planted bugs are `postgres-checks-its-tables-only-at-a-start` and `postgres-believes-old-settings`.
