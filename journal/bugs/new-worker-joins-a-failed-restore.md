# Workers served a PostgreSQL restore in which a table's load had failed

A sibling of [the restore of data alone](new-worker-joins-a-restore-of-data.md).

## How it showed

A dump was restored beneath running workers, and the load of `records` failed. `pg_restore` and `psql` go on after an error. The workers joined before
anybody could read it, and said that keys had no value.

## Cause

A table whose load has failed is empty, like one that was empty in the backup.

## Fix

No table is ever empty now. Six have a sentinel, a row that stands for nothing, and the meta log always has its last request. A table is loaded in one transaction, so a worker
waits until it sees all of those. A dump that is loaded a row at a time was [another bug](new-worker-joins-a-restore-row-by-row.md).

At first a starting worker exited if `shard`, `succession` or `meta_end` was empty, as in the middle of any restore, and blamed its version. Now it waits for those too.

## Test

`no_worker_joins_a_restore_in_which_a_tables_load_has_failed`, in `crates/postgres/tests/postgres/going_back.rs`, leaves out each table's rows in turn. Without the fix the worker joined, or was refused.
`code_is_deleted_once_no_deployment_has_it` now leaves the sentinel out of its count.

## Cost

PostgreSQL's schema is 13. One more call to each shard as a worker joins.
