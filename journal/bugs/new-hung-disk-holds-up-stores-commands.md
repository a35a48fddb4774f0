# One store node with a hung disk held up every `stores` command that changed the aim

## How it showed

One node of five could not finish writing its placement map. `stores balance` printed nothing and never ended.

## Cause

It came with [another fix](new-paused-command-refills-removed-nodes.md). A command went on only once every node that had answered the roll had saved its aim.
A node whose disk hangs answers the roll, and saves nothing.

## Fix

A node that has not saved the aim after three tries counts as down. It keeps its replicas, and the command says so.
If it was to be added, or a group cannot do without it, the command is refused.

## Test

`a_node_whose_disk_hangs_holds_up_no_command`, in `crates/store/src/simulation/operators.rs`. Without the fix, the command never ended.

## Cost

That refusal comes after the aim is known, so it leaves the store as an interrupted command does.
The command still waits for a group that such a node leads, and names it, until the node gives way or is stopped.
