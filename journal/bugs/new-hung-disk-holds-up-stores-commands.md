# One store node with a hung disk held up every `stores` command that changed the aim

## How it showed

One node of five could not finish writing its placement map. `stores balance` printed nothing and never ended.

## Cause

It came with [another fix](new-paused-command-refills-removed-nodes.md). A command went on only once every node that had answered the roll had saved its aim.
A node whose disk hangs answers the roll, and saves nothing.

## Fix

A node that has not saved the aim after three tries counts as down. It keeps its replicas, and the command says so.
If it was to be added, or a group cannot do without it, the command is refused.
If such a node led a group, the command still waited for ever, and said that the group had no leader. So a leader that cannot save the aim within 2 s gives way.
At first it gave way to any voter. When no node could save, leaders changed every 2 s for as long as the command ran, and a client waited about half of the time.
Now the successor must first answer a swap of placement maps, which shows that no save of its own is stuck. One that has had nothing to save passes, at the cost of one more handover.

## Test

`a_node_whose_disk_hangs_holds_up_no_command`, in `crates/store/src/simulation/operators.rs`. Without the fix, the command never ended.
`nor_does_a_leader_that_cannot_save_the_aim` is for the leader. `no_leader_gives_way_to_one_that_cannot_save_either` is for its successor.

## Cost

That refusal comes after the aim is known, so it leaves the store as an interrupted command does.
A disk that is only slow may cost a change of leader during a command. A group with no other voter that can save still waits, and the command names the node.
