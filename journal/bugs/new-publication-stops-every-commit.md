# A PostgreSQL publication for all tables stopped every commit

## How it showed

After `create publication everything for all tables`, as for change capture, the workers logged that they could not update their tables. They went on committing
for a while, but once they had restarted nothing was served.

## Cause

PostgreSQL refuses to update or delete from a published table that has no replica identity. Seven small tables have no primary key, and so had none.

## Fix

They have `replica identity full`, which a dump keeps.

## Test

`a_publication_for_all_tables_stops_no_call`, in `crates/postgres/tests/postgres/opening.rs`. Without the fix the server refused the change.

## Cost

PostgreSQL's schema is 13. With `wal_level = logical`, an update of one of those rows also logs the old row: 88 bytes in place of 74 for the meta log's end,
and twice as much for its checkpoint, once in 1,024 requests. No key's value, journal entry or code is in those tables.
