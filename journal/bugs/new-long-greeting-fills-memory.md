# A caller who had not said who it was could make a node keep a frame of any legal length

## How it showed

By reading, and then in a test: a worker took 128 MiB from a caller that had not greeted it. Thousands of callers may be waiting to greet at once.
It took an open cluster, or a node's key.

## Cause

A greeting had the same limit as any frame: 256 MiB at a worker's peer port, and 104 MiB at a store node's.

## Fix

`Reader::greeting` takes 64 KiB at most, and both ports use it.

## Test

`a_long_greeting_is_not_waited_for` in `crates/store/src/simulation/garbage.rs`, and `a_long_greeting_is_not_read` in `crates/worker/tests/worker/cluster.rs`.
Without the fix both failed with "a stranger may fill its memory".

## Cost

None.
