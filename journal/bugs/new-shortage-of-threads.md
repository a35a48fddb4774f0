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

Each runtime keeps one blocking thread awake, and work queues for that. A checkpoint is done in place, at the usual priority. Each log has two readers of its own.
RocksDB opens a table with one thread. A table's thread for forced merges is started when it can be. A name keeps its last answer.

A node that is started during a shortage still cannot serve until it has its threads. One that is frozen for over 8 s of a shortage may lose its last blocking thread, and crash.

## Test

`a_store_serves_on_with_the_threads_that_it_has`, in `crates/store/tests/threads.rs`, lost its store. In `crates/store/src/storage/folder/thread_shortage.rs`,
`a_table_for_a_snapshot_is_made_with_no_new_thread` hung, and the other two failed.

## Cost

Four more threads for the logs, and at least one for each runtime. A table's files are opened one at a time as a node starts, which was not measured.
During a shortage, reads may wait behind a checkpoint, and forgotten ids in a new table keep their disk.
