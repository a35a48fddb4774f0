# Which history the placement map is of

## The problem

The placement map copied only committed entries, and two maps merged by keeping the later of each. That is right within one history.
But a store can go on from old disks, and somebody usually still remembers what it lost: a node that was given up on, a spare node, a worker or a command.
Their entries looked later, so they won. [Three bugs](bugs/r5-7-removed-nodes-undo-a-restore.md) had that one cause.

## What we chose

| Who remembers | Rule |
|---|---|
| A worker or a waiting command | A survey tells nodes only of addresses, boots and versions. An old disk then waits for the nodes that can show the rest. |
| The map of a node that was given up on or removed | The store makes a *ruling* before it goes on. It has a time, and names the nodes whose maps are of the chosen history. Any other map drops its moves, groups and removals when it meets the ruling, and teaches none before that. |
| That node's logs | Once there is a ruling, a replica publishes only while it is a member and has applied an entry of a leader that it hears. A replica of a group that the store no longer has stops. |
| Every map, while no log does | The first leader after a skip of terms logs its membership again, which outranks the lost move. If most of its voters are out of the map, so that it could never be elected, the map is given the longest log's membership first. |

Nothing is added to a commit. A ruling is two more saves of the map, for each replica that goes on by an operator's word.

At first a replica asked every node again before it ruled. That cost a second for each silent node's timeout, and `late_news_does_not_undo_going_on_without_a_node_that_has_no_replicas` failed. It now goes by the round that it has just made.

## What else was considered

All of these were rejected by reasoning, and none was built.

- **Refuse `stores remove` while the store waits.** The operator would then use `go-on-without`, and the returning maps won over that too.
- **Only log the membership again.** It needs no new format, and is all that a cluster at version 26 has. But it cannot take back a group that the lost history added,
  and it loses to a history that had itself skipped more terms.
- **Void a range of log ids for each group.** Replicas reach their targets separately. Two may elect a leader and commit a move in the very terms that the third has voided.
- **Let every map drop its history at a ruling.** A learner that had just saved its membership would forget it. So the nodes that were heard keep theirs.
- **Rule at every power cut at which some removed node is silent.** Old images that boot by accident would then overthrow the real store, where now they yield to it.
  So a removal counts only if it came during the node's present boot.
- **Skip to a term that is taken from the clock.** A skip must be 2^20 terms, and the last release refuses a lead of 2^32, so the clock would tick too slowly to order two restores.

## What is left

- If every node restarts between a `stores remove` and the moment that the store goes on, no ruling is made. The removed nodes' moves then win, as for old images that boot by accident.
  The same goes for a node that had already been removed when the image was taken, and was added again later.
- Restored nodes whose `--stores` lacks the added nodes know of nobody to wait for, so they make no ruling, and refuse `stores remove`. The added nodes' history wins when they start. This was seen once.
- [No ruling is made at version 26](bugs/r5-7-removed-nodes-undo-a-restore-before-finalizing.md), and [a ruling does not stop a Raft that is running](bugs/r5-7-removed-nodes-stop-a-node-in-use.md).
- Rulings are ordered by the nodes' clocks. If the history that is given up had a ruling, and the restored nodes' clocks are behind its time, it wins.
