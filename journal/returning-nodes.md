# A store node that comes back

## The problem

In the first run on 300 workers, a node that had been replaced as slow led again after 5 to 11 s, and was often replaced again within 10 s. One went round five times in two minutes.
Another had been away for five minutes. It staged three snapshots beside its three old tables, and came down to 1 GB of its 24.

## What was built

None of it has been timed on many machines. Each is shown [in the simulation](../crates/store/src/simulation/returns.rs), or beside its code.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds a group back | [The node that would get it](../crates/store/src/health/failover/hand_back.rs) | Its leaders: they differ from group to group, and none sees the node's other replicas lag. |
| For how long | 3 s, and 0.2 s for each worker, from when most workers last found it slow. That doubles with each failed try, up to 15 minutes. | A minute for all: a small store loses 0.1 s with a leader, and a third of its capacity without one. |
| Between groups | An eighth of that wait, or 20 ms for each worker, and at most 10 s | |
| Snapshots | [One record group's at a time](../crates/store/src/raft/replica/snapshots.rs). The sender reads nothing until its turn has come. | Deleting the old table first: the replica would have acknowledged what it no longer has. |
| One that does not fit | Given up with 512 MiB left, and tried again after 10 s | Refusing by its size: the previous release does not say it. |
| Their pace | 64 MiB a second while the group's log grows | None. Three together came at 140 MB a second, and one alone would take all that from one leader's thread and link. |

A node that is away has no log kept for it. One that waits for its turn has only what is written during each try, of 3 s.
