# A damaged manifest made RocksDB delete a table's later files

## How it showed

It was found in looking for siblings of [bug 17](17-only-replica-deletes-its-table.md). With one bit flipped in a record's length in
a table's `MANIFEST`, the only replica's tables went from 147 MiB to 119 at its next start.

## Cause

RocksDB takes a record that runs past the end of its manifest for a torn write, opens the older table that the rest describes, and
deletes every file that is not in that. Only then did the replica check that its log goes on from the table.

## Fix

If the log has dropped any entries, the replica first opens the table read-only, and sees how much it has applied. One that is behind
the log's start is damage, and no file of it is touched. Otherwise the log makes again whatever is deleted.

## Test

`the_only_replica_keeps_the_files_that_a_damaged_manifest_leaves_out` in `crates/store-node/tests/store/disks.rs` found the table's files
gone without the fix.

## Cost

A start reads each table's manifest twice.
