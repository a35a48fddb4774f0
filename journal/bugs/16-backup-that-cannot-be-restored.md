# 16. A backup passed `--check`, and could never be restored

## How it showed

A backup was taken just after a restore that had events for many topics. Every worker refused one of its batches as too large.

## Cause

A restore turned a mebibyte of outboxes into any number of chunks, and put a link for each into one outbox, which the next backup saved whole. `--check`
looked only at checksums.

## Fix

The command turns each outbox into the chunks that it would have become, and cuts those into batches. A batch then adds at most 1,024 links. Links in
a backup are dropped there, so backups that were saved with this fault can be restored. They are not cut from the file, since they count towards where
an outbox's passes end, and so towards the ids of the events behind them. `--check`, and `backup` itself, make the same batches and apply the worker's checks.

## Test

`a_backup_passes_its_check_only_if_it_can_be_restored` in `crates/cli/tests/end_to_end/restore.rs`. Without the fix: `1120012 bytes is over the limit of 1048576`.
The events' ids are checked in `crates/engine/src/layers/queues/sorting.rs`.

## Cost

Checking a backup parses its values. A restore of events for very many topics now waits for them to be indexed.
