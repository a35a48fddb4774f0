# A `stores` command that was slow to begin refilled nodes that had been removed meanwhile

## How it showed

`stores remove 3` was paused while it waited for a silent node. `stores remove 4 5` then ran, and said that those could be stopped.
The first went on, gave them a majority of several groups, and succeeded too. The docs say to delete their folders.

## Cause

A command made its [aim](12-spread-uses-removed-nodes.md) from the nodes that had replicas, then called the roll, and only then made the aim known.
Another that ran in between had the same revision, and the tie could go to the stale one.

## Fix

Once every node that is up has been told the aim, the command looks again at which nodes have replicas. If those have changed, it makes a new aim.
It may be stopped or refused before that, and leave the stale one. So `spread` leaves out any node that was removed and has no replica.

## Test

`a_command_that_was_paused_as_it_began_refills_no_node_that_was_removed_meanwhile`, in `crates/store/src/simulation/operators.rs`. Without the fix, it went on moving replicas to the removed nodes, one of them dead, and never ended.
`a_spread_keeps_off_removed_nodes_though_a_stopped_command_left_them_in_its_aim` is for the stale aim that is left.

## Cost

If such a stale aim is left with too few nodes, `spread` is refused until `stores balance` has been run.
