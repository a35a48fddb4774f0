# A log that was kept for a snapshot passed its bound, and stayed so

## How it showed

While a follower was paused, and then killed again and again during imports, one node's logs reached 1,043 MiB, where 768 is documented for three groups.
They still had 831 once the load had ended.

## Cause

A leader keeps every entry after a snapshot that it is sending, since the receiver will need them. Two things then kept that disk in use:

- The entries went only once another 64 MiB had been written, even if the receiver had caught up, or had died without its snapshot.
- raft-engine had moved them to its rewrite queue. On a new node that is compacted only [when it has doubled](32-log-grows-until-restart.md), and after a peak it never does.

## Fix

From five seconds after a snapshot has ended, entries are kept only for a replica that has it and still lacks them.
The rewrite queue is also compacted when the logs have lost a third of their peak length, and more than one group retains.

## Test

`the_log_that_was_kept_for_a_snapshot_goes_though_no_more_is_written`, in `crates/store/src/simulation/laggards.rs`, failed with "never dropped it".
`a_long_log_that_is_dropped_gives_back_its_rewritten_files` is in `crates/store-node/src/folder/log_faults.rs`. It fails if the log's length is not seen to fall.
The test after it stops that compaction before each of its changes to a file, and finds every entry.

## A sibling

A checkpoint covers only what has been applied. If the log had run far ahead of that, as in catching up, and no more was written, no other was due and the log stayed.
One is now also due when it would let entries go. `a_log_that_ran_far_ahead_of_its_table_goes_though_no_more_is_written` failed with "it keeps 206694 bytes".
A replica that is far behind in applying may make up to twice as many checkpoints.

## Cost

The live entries of the rewrite queue are copied once more after each peak.

## What is left

The peak itself. While a snapshot is on its way, the leader's log grows by all that the group is written. A receiver that dies just after its snapshot
has those entries kept until it is back, or another 64 MiB is written. `a_leader_keeps_its_log_short_while_a_snapshot_is_on_its_way` is expected to fail.

No limit was built. With one, a replica whose snapshot takes longer than that much writing would never catch up, and its group would stay a replica short
for as long as the load lasted. The other way is to hold writes back, which stops a group for the sake of one replica.
