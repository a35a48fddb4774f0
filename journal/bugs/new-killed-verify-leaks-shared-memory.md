# A `verify --postgres` that was killed left shared memory behind

## How it showed

`ipcs -m` listed one more segment for each server after every such run. A machine allows 4,096 by default, and then no server starts.

## Cause

The kernel ends a node when its parent ends, and we had asked for `SIGKILL`. A PostgreSQL server removes its System V segment only as it exits.

## Fix

It is now [sent the signal](../../crates/cluster/src/child.rs) that `verify` crashes it with, which is `SIGQUIT`. That holds for `bench` and the tests too.

## Test

`the_postgresql_servers_of_a_verify_that_is_killed_leave_no_shared_memory`, in `crates/cli/tests/end_to_end/lifecycle.rs`, failed before.

## Cost

A server that is paused ends only when it wakes. Nothing of ours pauses one. One that is itself sent `SIGKILL` still leaves its segment.
