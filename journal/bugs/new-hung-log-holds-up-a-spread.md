# `stores spread` waits for a node whose log hangs

## How it showed

In a simulation, one node's log stopped syncing, though the node still answered. A spread that put a new group on it had not ended after 150 s. It said only that the group was starting.
One that put none there ended, even if that node led the parent.

## Cause

A spread refuses a node that is down, and this one passes its roll call. A new group then needs a report from each of its first replicas to pass its startup check, and a report waits for the log.

## What is left

It is open, and no fix was built. The startup check is what keeps empty replicas from reviving a group that has lost its data, so it was left alone.
Nothing is handed down until the new group serves, so no key waits and nothing is lost. In six trials, the same command ended once the node had been restarted with a sound disk.

## Test

`a_node_whose_log_hangs_holds_up_no_spread`, in `crates/store/src/simulation/operators.rs`, is expected to fail.
