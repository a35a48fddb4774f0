# The last tombstones of a table that had shrunk were never merged away

## How it showed

`reads_of_absent_keys_and_deletions_leave_nothing_behind` failed once in a full run, and in none of 144 runs alone. Two replicas of three still had 11 KB of deleted keys after 30 s.
That run's state was not kept, so the cause was found by reading, and then shown by the test below.

## Cause

A table is merged for its tombstones once one row in 16 is one. Its rows were counted at each checkpoint, *before* the merge that the checkpoint asks for. If that merge dropped nearly
everything, the last few deletions were weighed against rows that were gone, and on a quiet store nothing counted them again.

## Fix

The thread that merges counts the rows again, and each look at whether to checkpoint [takes the lower count](../../crates/store/src/state_machine/mod.rs).
At first that look asked RocksDB itself. A review found that this takes a lock which a slow disk can hold up, on a thread of Raft's.

## Test

`tombstones_are_weighed_against_what_the_last_merge_left`, in `crates/store-node/src/table/replica_tests.rs`. Without the fix, every row was a tombstone and no merge was asked for.

## Cost

None.
