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

`a_new_node_frees_its_rewritten_entries_with_no_restart` in `crates/store/src/storage/folder/log_faults.rs` counts those files, and
failed without the fix.

## Cost

A new node now copies its live rewritten entries now and then, as a restarted one did. A start may copy them once.

## Seen since

While a follower was paused, and then killed again and again during imports, one node's logs reached 1,043 MiB, where 768 is documented for three groups.
They still had 831 five seconds after the load. In a second run they stayed within the bound, and ended at 411. A leader keeps its entries while a snapshot is
on its way, which may explain the peak. A test in which a long log was then dropped got its disk back, so the rest is not explained.
