# Proving that a replica is of its group's history

## The problem

A leader that is put back with its memory logs other entries under ids that it has used. A follower with the first history may have the only copy of answered writes. By the time that it is back, the group may have dropped that part of its log.
[Notes of absence](bugs/new-fork-in-a-dropped-log.md) found most such forks. But they are written by a timer, from a leader's memory, and no contradiction was taken for agreement.
So [a snapshot could overwrite](bugs/r2-27-snapshot-overwrites-the-only-copy.md) that follower, and [healing could erase it](bugs/r2-27-replaced-node-erases-the-only-copy.md).

## What was built

From cluster version 23, each table keeps a [backlog](../crates/store/src/state_machine/backlogs.rs) for each member: the fingerprints of applied entries that the member has not been seen to have.
Applying an entry adds to every backlog. Every 512 entries or so, the leader logs how much each member has, which shortens them. A backlog takes no more once it has 4,096.

Backlogs are replicated state, so they owe nothing to timing or to anyone's memory. A replica works out its own as of its last commit. In one history, each entry in that is still in the group's later copy, or was logged as had.
If not, they have forked. Neither answer is a guess.

A full backlog says nothing of later entries. So the second round does not count that member until its backlog takes entries again. It still counts for Raft's own commit, or the entry that makes room could never be committed.

## Options

| Option | Why not |
|---|---|
| Keep every digest while a member is away | Even at 4 bytes each, that is 350 MB a day at 1,000 entries a second, with no bound. |
| A chained digest, saved now and then | The follower's last entries come after its last saved point, and those are the ones at stake. |
| Log absences and returns sooner, from the disk | It narrows the gaps. A snapshot may still be older than the note. |
| Stop any replica that cannot be compared | An old copy of one disk is an ordinary fault, and must heal with no operator. |
| Send a follower nothing beyond its backlog | If the quorum needs that follower, nothing could make room. |

Notes of absence stay. They are all that a cluster has before version 23, and they also compare entries that a follower does not know to be committed.

## Testing it

Earlier scripts wrote the follower's log by hand, since a simulation cannot copy a process. But a seed replays exactly, so [two worlds](../crates/store/src/simulation/resumed_leaders.rs) that are run alike have the same leader, memory and all.
The follower takes a write in one, and its disk is carried over to the other.
Every seeded simulation also passed once with backlogs of only 16 entries.

## Cost

Each replica hashes each entry once more, and a leader logs one small entry in 512. A checkpoint has up to 90 KB more for each member that is away, and for each of the last eight that left.
If a group comes to need a follower just as that returns from missing over 4,096 entries, its answers wait up to 50 ms more, and one commit.

## What is left

Until an upgrade is finalized, a snapshot is compared only with notes of absence. A node that eight later departures have pushed out cannot be compared. It keeps its data, but `stores add` for it would overwrite that.
