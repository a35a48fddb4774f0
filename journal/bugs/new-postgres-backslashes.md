# With `standard_conforming_strings` off, a worker never made its tables

A sibling of [bug 58](58-postgres-worker-exits-on-a-standbys-error.md), found by trying 22 settings of a database in turn.

## How it showed

The first worker logged `invalid byte sequence for encoding "UTF8": 0x00`, and tried again for ever.

## Cause

The schema has strings with backslashes, and a session took the database's default for how those are read.

## Fix

Each session turns the setting on.

## Test

`tables_are_made_however_the_database_reads_backslashes`, in `crates/postgres/tests/postgres/opening.rs`. Without the fix it got that error for two minutes.

## Cost

None.
