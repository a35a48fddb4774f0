# A store node that comes back

## The problem

In [the first run on 300 workers](whole-target.md), a node that had been replaced as slow led again after 5 to 11 s, and was often replaced again within 10 s. One went round five times in two minutes.
Another had been away for five minutes. It staged three snapshots beside its three old tables, and came down to 1 GB of its 24.

**The slow nodes were not only unlucky.** Several of those that were replaced led two record groups. Once any replica has moved, each group went to the voter that led the fewest so far, journals included.
With 30 record groups on 30 nodes, that gave some nodes two and others none. The lost zone's ten nodes led 0, 2, 1, 2, 0, 1, 1, 2, 1 and 0. One survivor then won three more, and those were three of the last four to serve again.

## What was built

None of it has been timed on many machines. Each is shown [in the simulation](../crates/store/src/simulation/returns.rs), or beside its code.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who leads record groups | An [optimal semi-matching](../crates/store/src/control/leaders.rs), which keeps a group with its founder where it can | Counting only record groups, greedily: one move still doubles a node up. A cluster version: a replica is warm only if its own node has chosen it, so two releases cannot pass a group to and fro. |
| Who holds a group back | [The node that would get it](../crates/store/src/health/failover/hand_back.rs) | Its leaders: they differ from group to group, and none sees the node's other replicas lag. |
| For how long | 3 s, and 0.2 s for each worker, from when most workers last found it slow. That doubles with each failed try, up to 15 minutes. | A minute for all: a small store loses 0.1 s with a leader, and a third of its capacity without one. |
| Between groups | An eighth of that wait, or 20 ms for each worker, and at most 10 s | |
| Snapshots | [One record group's at a time](../crates/store/src/raft/replica/snapshots.rs). The sender reads nothing until its turn has come. | Deleting the old table first: the replica would have acknowledged what it no longer has. |
| One that does not fit | Given up with 512 MiB left, and tried again after 10 s | Refusing by its size: the previous release does not say it. |
| Their pace | 64 MiB a second while the group's log grows | None. Three together came at 140 MB a second, and one alone would take all that from one leader's thread and link. |

A node that is away has no log kept for it. One that waits for its turn has only what is written during each try, of 3 s.

## A silent zone, on 300 workers

In one run at 300,000 a second, new record leaders granted nothing for 3.1 to 3.9 s. **About half of the 200 workers that survived were fenced**, within half a second of the elections, and most as awaited.
The lost zone had led the meta group. Its clock steps by 250 ms across an election, and a renewal may be 200 ms old before that. So a worker had 50 to 250 ms to find one of the two new leaders.
A record leader now [reports a crowd](../crates/store/src/raft/replica/resend_wave.rs) only once no resend has come for 300 ms. To have the service forgive an election would be more exact, but changes its state machine.

When the zone returned, one survivor stopped suspecting it later than another. That looked like a partial cut, so it handed over three groups, which all moved again within 6 s.
A leader that has just stopped suspecting a node now keeps its groups for 3 s. Neither change has been run on many machines.
[A simulation](../crates/store/src/simulation/gray_failures.rs) shows the second fault, and none the first. A leader that has yet to hear any node of the zone gets no pause.
