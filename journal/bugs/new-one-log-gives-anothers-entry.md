# One log gave the entry that another had in the same place

## How it showed

A new cluster of five nodes with three replicas, with no fault at all, logged `this group has had two histories` at its first start. Healthy nodes then set their data aside,
for `other entries than this node at T0-N0.0`. In another run the cluster never started.

## Cause

raft-engine keeps the last batch that each thread read, under its file's number, its offset and its length, and not under which log it came from. A node has two logs, and both
begin with a batch of founding memberships. Where those were of one length, the thread that opens the replicas was given the journals' first entry for the records'.

That thread has read entries only since [logs are compared by their fingerprints](new-marker-as-old-as-its-disk.md). With as many replicas as nodes every first entry is the same, which hid it.
But the thread that rewrites old entries has always served both logs, and could have copied one's entry into the other for good.

## Fix

A thread reads entries from only one opening of one log. For any other, and to rewrite, it uses a thread that reads only that log.

At first that was a new thread each time, and [a node stopped if it could not start one](new-shortage-of-threads.md).

## Test

`a_log_never_gives_the_entry_that_another_has_in_the_same_place` and `nor_does_it_rewrite_that_entry_as_its_own`, in `crates/store-node/src/folder/log_faults.rs`.
Without the fix each was given the other log's entry.

The simulations could not show this, since their disk is a map in memory, with no raft-engine or RocksDB. Of the tests of real nodes, none had more than one node beyond its replicas.
`nodes_that_each_have_only_some_groups_start_with_no_fault`, in `crates/store-node/tests/store/replication.rs`, has six. Without the fix, three of them set their data aside.

On real processes, `make promises ONLY=faults:more-nodes` creates five nodes with three replicas, three journal groups and five record groups. Without the fix they set their data aside.

## Cost

Two more threads for each log.
