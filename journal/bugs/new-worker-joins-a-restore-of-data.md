# Workers served an empty store while PostgreSQL's data was restored into tables that were made first

A sibling of [bug 2](02-worker-outlives-its-store.md).

## How it showed

Beneath running workers, two million records were restored with `pg_restore --schema-only`, and then `--data-only --jobs 4`. The workers said
741 times that a key had no value. Their claims then made the restore fail on a duplicate key.

## Cause

A worker took the primary keys as the sign that a restore had ended. Here they came first, and the small tables were loaded long before the records.

## Fix

A worker also waits while any other program is writing to the schema's tables, or a table of one row has none. A parallel restore begins its largest tables first, and a plain one
comes to `shard` after the records and journals. So when a worker can tell which shard it is, those are loaded or locked.

A table whose load has *failed* is [another bug](new-worker-joins-a-failed-restore.md).

## Test

`no_worker_joins_while_data_is_restored_into_tables_that_were_made_first`, in `crates/postgres/tests/postgres/going_back.rs`. Without the fix the worker joined.

## Cost

One more call to each shard as a worker joins. No worker joins while somebody leaves a write to those tables open, which the docs forbid.
