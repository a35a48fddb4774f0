# 32. A new node's log grew with every import or large write, until the disk was full

## How it showed

Importing 2.9 GB over the same keys left 3 GiB of log. After a restart it kept its documented size.

## Cause

raft-engine 0.4.2 moves old entries to a second queue of files, and compacts that once enough of them are dead. A group with no
entries there at the opening is counted in statistics that nothing reads. On a new node that is every group, so the share stays 0/0.

## Fix

`Logs::reclaim` also compacts that queue whenever it has more than twice the files that the last compaction left. That needs no
statistics, so it holds for any mix of groups. It uses raft-engine's `internals` feature.

## Test

`a_new_node_frees_its_rewritten_entries_with_no_restart` in `crates/store-node/src/folder/log_faults.rs` counts those files, and
failed without the fix.

## Cost

A new node now copies its live rewritten entries now and then, as a restarted one did. A start may copy them once.

A log that was [kept for a snapshot](new-log-kept-for-a-snapshot.md) passed its bound too.
