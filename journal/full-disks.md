# Disks that fill

**The problem.** A node whose disk is full stops, and keeps its data. Replicas fill at one rate, so all three stop within
moments of each other. The cluster then serves no reads, and cannot take the deletes that would make room.

**Where to refuse.** These were weighed by argument. None was built but the last.

| Option | Why not |
|---|---|
| The store refuses appends | A refused append ends a tenure, and its recovery needs the store to write. |
| The store refuses claims of new keys | Reads claim keys too. Keys that are held go on growing. |
| Workers refuse at admission | They cannot tell a replay, a read or a delete from a payment until it has run. |
| **Workers refuse after the run, by a flag in the view** | Chosen. With the flag off it is one test of an `Option` for each run. |

A run may commit if it stores nothing, or if its keys shrink. Its id's outcome is not held against it, or no client
that sends ids could delete a small key.

**Who sets the flag.** A node that is into its reserve asks the others how they stand, and reports only if one of its groups has no
quorum that is up and has room. Refusing for any one node would have made a single machine's fault an outage. A report lasts 5 s,
so a node that is replaced or dies leaves nothing to clear.

**The code is `unavailable`**, with a message that names the node. A new code would have been unknown to released clients,
and another copy of the request may yet commit, which is what `unavailable` already says.

**Runs that only read** store an outcome if they have an id. Refusing those stopped every cleanup job at the first key that it kept.
Letting all in would fill the disk. So a second flag, set in the last quarter of the reserve, refuses them only then.

## Who else takes room

Logs and checkpoints cannot wait. All other writers ask one `Volume`.

| Option | |
|---|---|
| A compaction waits for room where it waits for its turn | Its inputs are chosen by then, so no later deletion makes it smaller. Sorted runs pile up behind it until checkpoints stall. |
| RocksDB's own limit on space | It fails flushes too, which stops the node. |
| **Turn automatic compactions off while a copy of the table would not fit** | Chosen. That lifts the stall too. A forced one reads the table first, to learn what it would write. |
| Raise a reserve that the operator has set | Not done. It is the only way to get writes back at once. Only the default grows with the largest merge. |
| Send a snapshot's size ahead | It needs a new message. Instead the receiver gives up near its floor, rests, and then takes one at a time. |
| Pause a split | Its parent's low-water mark would stand still meanwhile. So a split waits before it begins. |

**What it does not cover.** One node of three whose disk is smaller than the others' still fills and stops, since the majority takes writes.
So does a disk that another program fills. PostgreSQL does not say how much room it has.
