# A split amid a fork mixes the two histories

**Open.** It was found while [a lost placement map](r3-lost-map-starts-a-group-empty.md) was mended, and has been seen only in the simulation.

A split is [refused beside a replica that has stopped](r3-10-commands-lose-more-than-they-say.md), or a node that is down. But a split that has passed that check goes on. If node 0 is then lost with the only copy
of some writes, the others fill the child from their history. When node 0 returns, its parent stops, but its child has no entry to be contradicted, and copies theirs.

If the operator keeps node 0's history, the [repair](../../crates/store/src/control/splits/repair.rs) finds a full child whose parent does not know of it. It takes that for a parent that has gone back, and has it cede those keys.
`a_history_that_forked_amid_a_split_can_be_kept_whole` keeps 45 keys of 100, and is expected to fail. It asks for the split directly, as a spread does once it has called the roll.

| Node 0's map | Before a node recalled its groups | Since |
|---|---|---|
| Is kept | 55 keys of 100 are lost | The same |
| Is moved away, since the node was replaced | The child is forgotten, and the next split never ends | 55 keys of 100 are lost |

## What a fix must do

It is not enough to keep a new child from starting beside a stopped parent. The child may be half filled before the fork, or catch up before the fork is found.
A parent that takes part again after a stop knows that its history was chosen. It would have to log that, so that the repair empties a child that is further on than the parent knows, and fills it again.
