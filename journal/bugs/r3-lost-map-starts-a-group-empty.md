# A group started empty once every placement map was lost

To keep the history of a replaced node, the runbook empties the other nodes and moves that node's `data/chart` away. If the others had rebooted too, a group that a split added
could start empty, and its keys read as absent. That was [seen in 1 run of 9](r3-10-commands-lose-more-than-they-say.md#what-was-left) on real processes.
The simulation repeats it every time, by taking the chosen node away just as the others hear of the child.

## Cause

A new group may start without a dead member, since the others know that they have promised it nothing. A node with no marker knows that by asking: once every node has shown its map,
[any group that is in none of them is younger than this boot](../../crates/store/src/rollback/notes.rs). That assumed that a node's map has every group on its disk, and that the node knows of every other node.
Neither holds once the maps are lost.

## Fix

Each part was turned off by itself, and its test then failed. They are in `simulation/lost_maps.rs`.

| Rule | Without it | Test |
|---|---|---|
| A node [puts the added groups of its disk into its map](../../crates/store/src/control/recall.rs) before it answers any peer. | The child starts empty. | `a_child_never_starts_empty_while_a_disk_with_no_map_has_its_log` |
| A group that may be on a node which this one had never heard of is not taken for new. | The child starts empty if its log is on a node that joined later, since emptied founders ask only each other. | `a_child_never_starts_empty_while_a_node_that_was_forgotten_has_its_log` |
| Only a leader that has applied an entry of its own term announces a child as new. | A replica that replays the split has the child's empty nodes found it again. | `a_parent_that_replays_a_split_does_not_call_its_child_new` |
| A replica that has voted is opened, whatever the map says. | A group that had moved to the chosen node is never found, and the store waits for ever. | `a_disk_with_no_map_has_the_groups_that_were_moved_to_it` |

Nothing new is stored or sent. The runbook no longer asks that the markers be kept, and its test on real processes deletes them.

**Cost.** About 70 lines. A node that first hears of a new node and a new group in one message waits for that group's other members, as it did before there were notes.
And [a child that was filled from the other history](r3-split-amid-a-fork.md) was recalled like any other, until splits were made to wait.

## What else was considered

- **Only the rule for parents.** We guessed that it would do alone, but with no recall the child still starts empty. A founder that is late may join a group whose founding is over,
  and a journal group has no `filled_by` to show that it is old.
- **Keep the map in the runbook.** It has the other history's moves, by which the chosen node is in no group. And a damaged map counts as empty too.
- **Believe the maps only while they know the store's creation.** It is one line, but a store that has lost every map never knows its creation again. It could then never found a group beside a dead node.
