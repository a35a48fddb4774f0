# Starting a replica whose disk may be old

## The problem

Raft assumes that a disk keeps what it has synced. Real ones are replaced, restored
from images and corrupted. In an earlier prototype, two replicas acknowledged 100
writes while the third was down, and the third then started beside one of the two on
an old copy of its disk. etcd, its raft library, Dragonboat and NATS all lost all 100.
With an empty disk, all but NATS did. openraft has no guard against it either.

## Options

| Way | Why not alone |
|---|---|
| Refuse to start on an empty disk | An old disk looks like a good one |
| A counter on the disk | It is restored along with the disk |
| Always recover from a leader, as Viewstamped Replication does | After a full restart there is none |
| Always wait for every replica | With one node dead, restarting another stops the store until an operator acts |
| A marker off the disk | It goes when the machine reboots |

We use the last three together. A starting replica is silent until one of these holds:

1. Its **marker** shows that the disk is current. The marker is in `/dev/shm`, and is
   written after each sync and before each acknowledgement. It is
   [checked against the peers that answer](bugs/new-marker-as-old-as-its-disk.md).
2. A **leader** and a majority of replicas that have finished starting report the same
   term. It then votes once it has all that the leader had.
3. **Every replica** has reported. It then votes only for a log as long as the longest.
   Since groups can move, this [waits for every other node too](membership.md#nodes-that-a-group-has-left).
4. An **operator** gives up on a named node. `status` names it, and says what is at risk.

The last three give the same thing, a *floor*: a vote and a position at or above all
that the replica may have promised. `gate.rs` finds it in one pure function. Creating a
node writes no marker, so a cluster first starts by rule 3, and creating a node again by
mistake only makes an old disk.

## What is easy to miss

- **Not voting is not enough.** A replica that takes entries from a leader that it once
  helped to depose gives that leader a quorum again. So Raft does not run at all until
  the floor's vote is on the disk.
- **The floor is the end of the leader's log, not its commit index.** The leader may
  still be counting an acknowledgement from before the restart.
- **With five replicas, a vote can be forgotten in mid-election.** One voter grants it,
  restarts, and is told by three others that the old leader leads; then one of those
  three votes too. So a candidate asks its voters again, on the same connections, once it
  has enough. We found this by argument, and it has a scripted test.
- **A node that was given up on may come back**, having applied writes that the rest
  have since replaced. openraft would not notice. So going on without a node skips a
  million terms, and a replica that a current leader contradicts sets its data aside.
- **Markers can prove a loss.** If a majority once had an entry that no disk has now, the
  group waits for an operator, though every replica has reported.

## Damage

A file that fails its checksum sets the node's whole folder aside, and the node starts
as an empty replica. Repairing one group or one entry would copy less, but would be a
second recovery path that seldom runs. A store with one replica refuses to start instead.

raft-engine cannot tell a torn end from damage in its newest file, and cuts both off
with a warning. What is left is an old disk, and is treated as one. With a single
replica and no marker, that warning is all there is.

## How it is tested

The simulation runs the real hosts and clients on turmoil, with three or five replicas,
under kills, power cuts that drop unsynced writes, partitions, pauses, and disks that
are slow, full, empty or old. openraft needed a runtime of its own to replay exactly,
because tokio wakes a watch channel's receivers in random order. Of 48 seeds:

| Planted bug | Seeds that failed |
|---|---|
| An acknowledgement before the sync | 8 |
| An empty disk votes | 24 |
| An old disk votes | 35 |
| A replica votes while catching up | 20 |
| A checkpoint is not flushed | 31 |
| The floor's vote is ignored | 0, so it has a script of its own |

The first run failed one seed, and the fault was the simulation's: it read each node's
status from outside the simulated clock, so a dead leader looked as if it were in touch.

## Limits

A marker that is restored along with its disk, or left behind on a machine that the node
returns to, is caught [only if a peer that answers knows better](bugs/new-marker-as-old-as-its-disk.md#what-is-left).
If a majority come back with old disks and no markers, writes that only
they had are gone, and nothing can tell. A majority of empty disks waits for an operator.
