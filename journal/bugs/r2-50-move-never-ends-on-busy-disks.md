# A move never ended while the load kept every disk busy

**Found by** a simulation under load, and [left open then](new-move-never-ends-on-busy-disks.md).

**Cause and fix.** There were four causes, each hidden by the one before.

| Cause | Fix |
|---|---|
| A newcomer replayed the whole log, no faster than the log grew. | If an entry takes over 100 ms to commit, the leader first makes a checkpoint, and drops what the voters who stay have. The newcomer gets a snapshot. |
| Its startup check needed reports within a second, and those wait for logs. | A learner waits ever longer for them, up to 16 s. |
| It got a vote only within half a second of its leader. | In a busy group, 64 entries will do, by the nodes' statuses. A quorum of the new voters must be as close. |
| A follower that took over 2 s to write was hung up on, and sent the same again with more. It was never heard to have anything. | The wait doubles, up to 32 s, while it takes each new connection. |

With every disk at 30, 100, 300 and 700 ms an entry, a node is now replaced in 40, 32, 120 and 202 s.

**Cost.** A move logs one more entry. In a busy group, a new voter may be 64 entries behind. No format changed.

**Left open.** A hung node's replacement is still slow if another cannot keep up. With these fixes it ended after 183 s, where its test allows 120, and the membership service stalled meanwhile.
A group that has moved sends the slow node up to 32 requests of 300 entries, in the log that the next group needs. A smaller window was not built, since a disk whose syncs are slow needs large batches to catch up.
Taking every group into its joint membership before any leaves it would keep the load down, and has not been tried.

**Tests.** `a_move_ends_though_the_load_keeps_every_disk_busy`. `a_hung_node_is_replaced_though_another_cannot_keep_up` is still expected to fail.
