# A lock on one PostgreSQL table stalls every call

**Open.** An independent check found it. It was not compared with the last release, but by reading it came with [the look at the tables in every call](r5-7-unlogged-table-passes-under-running-workers.md).

**How to see it.** Hold `lock leaseflow.code` in a transaction for 4 s. Nothing was answered for 3.5 s. Calls went on once the lock was released, and no answer was wrong.

**The cause.** `SOUNDNESS` (`crates/postgres/src/schema/soundness.rs`) reads a row of each table, and ends every call of a worker.

**The proposed fix**, which nobody has tried. Have each call read only the catalogue, and look for the rows when a table's file or keys have changed. That alone would miss a `delete` of all rows.
