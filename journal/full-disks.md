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

**What it does not cover.** The reserve is 1 GiB, and the flag takes under a second to reach workers. A merge of a large table can take
more than that at once, and then the node stops as before. PostgreSQL does not say how much room it has.
