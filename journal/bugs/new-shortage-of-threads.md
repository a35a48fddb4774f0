# A long shortage of threads stopped a store node

## How it showed

Three running nodes were given an `RLIMIT_NPROC` of 1, and then writes. Two aborted within seconds, and the store stopped. No data was set aside.

## Cause

A running node started threads in six places:

| For | If it could not |
|---|---|
| tokio's blocking pool, whose threads end after 10 s with no work | tokio panicked, if none was left |
| A checkpoint, or warming the cache | The node stopped, and could not start again |
| Reading a log from a thread that had read another, and rewriting a log | The same, or the log grew |
| RocksDB, as it opens a table, even an empty one for a snapshot | It threw with a lock held, and then waited for that lock for ever |
| Each table's forced merges | The table could not be opened |
| Looking up a name | No connection to that peer could be made |

An earlier fix only did checkpoints in place. Nodes then hung as they caught up, even after the shortage, which is what RocksDB's row does.
RocksDB's pools and raft-engine's threads start only as the node does.

## Fix

Each runtime starts one blocking thread at once, none ever ends, and work queues for those that there are. A checkpoint is done in place, at the usual priority. Each log has two readers of its own.
RocksDB opens a table with one thread. A table's thread for forced merges is started when it can be. A name keeps its last answer.

A node that is started during a shortage still cannot serve until it has its threads. It exits or tries again, and keeps its data.

At first one blocking thread was only kept awake, with a task every 2 s. Three nodes that were frozen for 12 s of a shortage lost it, and all crashed as they woke.

## Test

`a_store_serves_on_with_the_threads_that_it_has`, in `crates/store-node/tests/threads.rs`, lost its store. In `crates/store-node/src/folder/thread_shortage.rs`,
`a_table_for_a_snapshot_is_made_with_no_new_thread` hung, and two others failed.
`a_runtime_that_was_frozen_still_has_a_helper` panicked while the thread was only kept awake.

## Cost

Four more threads for the logs, and each runtime keeps as many blocking threads as it has ever needed at once. A table's files are opened one at a time as a node starts, which was not measured.
During a shortage, reads may wait behind a checkpoint, and forgotten ids in a new table keep their disk.
