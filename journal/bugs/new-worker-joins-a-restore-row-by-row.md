# Workers served a PostgreSQL restore that had left single rows out

A sibling of [the table whose load has failed](new-worker-joins-a-failed-restore.md).

## How it showed

A dump that was made with `--inserts` was restored, and one row of `records` failed. `psql` went on, workers joined, and that key had no value.
With `--data-only --jobs` they could also join between two rows.

## Cause

Each row is a transaction of its own, so a table's sentinel says nothing of the rows after it.

## Fix

A check constraint on `shard`, which a dump makes before it loads any data. That table takes its row from an `INSERT` only in the very transaction that loaded `code`, the first table.
So such a restore is all or nothing, or else it fails, says to use `--single-transaction`, and leaves no shard for a worker to join. Savepoints, as with `ON_ERROR_ROLLBACK`, do not get past it.
`COPY` loads a table whole, and is let through.

Counts of rows were considered, and not built. Every claim and removal would change one, and a worker would have to read all the records before it joined.
Nor would they make a dump that somebody has edited safe to restore. Nothing checks for that.

## Test

`no_worker_joins_a_restore_row_by_row_that_has_left_a_row_out`, in `crates/postgres/tests/postgres/going_back.rs`. Without the fix the worker joined.
By hand, plain dumps still restored with `psql` and `pg_restore`, also with `--jobs` and `--data-only`.

## Cost

PostgreSQL's schema is 13. A restore row by row fails even if every row was loaded, and must be run again with `--single-transaction`, which rules out `--jobs`. Workers' calls cost no more.
