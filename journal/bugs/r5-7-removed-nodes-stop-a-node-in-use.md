# After a restore, removed nodes stop a node that is in use

**Open.** An independent check of [the rulings](../rulings.md) found it on real processes. It breaks P97 and P132. No wrong read was seen.

**How to see it.** Replace nodes 1 and 2 by 3 and 4, put 0, 1 and 2 back to images from before that, and remove 3 and 4. Start those two, with their links to the others coming up 8 s late.
Node 0's replicas stopped in seven runs of seven, and `status` advised giving up node 0. With the links up from the start, they stopped in none of three.

**The cause**, by reading. A ruling changes a node's map, and not its running Raft. Nodes 3 and 4 are a majority of the old membership, so they elect a leader above the store's term.
Node 0 heeds that leader, though its map does not list it, and stops in `Fork::found_overruled`.
If the store has split both before and after the restore, the old children never stop, since `stop_if_disowned` goes by a group's name. They then stop node 0 again after it has been emptied.

**The proposed fix**, which nobody has tried. Once there is a ruling, refuse Raft's messages from nodes that the map does not have in the group. Halt a replica's Raft when a ruling drops its history.
Tie a child's log to the ruling under which it was founded.
