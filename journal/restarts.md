# A leader's death, and the length of a restart

Figures are from `leaseflow verify` on an 8-core virtual machine, unless they say otherwise.

## A leader whose process is gone

A killed worker was recovered at once, but a killed store leader was waited out like a silent one, for
half a second. Now a follower whose leader's connection ends dials it. If that is refused, it
[campaigns at once](../crates/store/src/health/failover/replace.rs). It is an ordinary election, with a pre-vote,
so a mistake deposes nobody. We did not shorten the timeouts, since they are the slack for a busy machine.
A lost machine refuses nothing, and still costs half a second.

The longest wait, in seconds, after `--faults kill-store-leader`, old and new alternately:

| Jobs a second | Before | After |
|---|---|---|
| 5,000 | 0.66, 0.58, 0.55 | 0.09, 0.10, 0.08 |
| 12,000 | 3.56, 9.10, 0.96 | 0.46, 0.28, 2.54 |
| 12,000, with the last run's files just deleted | 8.40, 0.88, 1.06 | 4.90, 5.80 |

12,000 is about all that this machine can do. In the run that took 2.54 s, the kill cost 0.5 s, and the rest
came when the node returned and caught up. A killed worker costs 0.25 to 0.31 s at 5,000, as before.

## Restarts that grew slower for an hour

In an hour of faults, restarting every node took about 24 s after 24 minutes, and about 51 s after 56, by which
time there were more groups too. `verify` gives up at 120. Each store node took up to 4.9 GB as it started.

**Our first guess was replay**, and we found a fault there. A checkpoint fell due by the bytes appended *since the
start*, so a node that restarted often never made one, and applied a longer log each time. Now it makes one
as soon as it has applied what it started with. With 73 groups, restarts still grew, from 11 to 21 s
in five minutes. We have no comparison of old and new that shows what this saved.

**A profile showed checksums**, in raft-engine's reads. To read one entry, it reads and checks the whole
commit that the entry was in. A node that refills an empty disk can make commits of 8 MiB, with entries of every
group. And at each start, openraft finds where each leader's entries end by bisection, in every group.
It takes both many leaders and large commits, which is why an early trial of smaller commits showed nothing.

To bring it about, we ran 31 groups on three nodes under 1,000 jobs a second, and killed the busiest leader over and over.
Then we emptied each node's disk in turn. The table has the CPU seconds that the three nodes took for a full restart, three or
four times over. The 32-core machine was shared, so only those can be compared.

| | At first | After about 100 terms a group | After 220 or more | With refilled disks |
|---|---|---|---|---|
| `eb77ac0` | 1.7 to 2.2 | 4.1 to 4.7 | | 195 to 213, at 114 to 162 terms |
| With a [sparse index](../crates/store/src/raft/log/index.rs) | 1.7 | 1.9 to 2.0 | 2.5 to 2.6 | 15.6, and then 6.4 to 7.3 |
| And commits of 1 MiB | 1.3 to 1.5 | 1.8 to 2.1 | 1.9 to 2.3 | 6.2, and then 2.3 |

At `eb77ac0` those last restarts took 11 to 18 s. Now, with the machine to ourselves, every node was ready after 0.76 to 0.77 s at first, and
after 0.77 to 0.94 s with about 300 terms a group and refilled disks.

The index is saved with the log, and says where each leader's entries end, so nothing is searched. Smaller commits cut what the
first start after a refill reads to apply its entries. Writing one commit as several small batches would cost no more syncs. But
raft-engine checks only the last batch's entries when it opens, so a loss of power could leave damage that is found later.

**Old entries were dropped by the bytes appended since the start**, so a node that always restarted before a group had logged
its whole allowance never shortened that log. The same index now carries those counts across a restart.

**The checkpoint owed at a start used up each replica's offset**, so that all later ones fell due together. The offset now
applies again after any checkpoint that was owed.

## Two waits of 15 s

After a worker's machine lost power, the longest wait was sometimes 15.2 to 15.3 s. We suspected the store client's own bound
of 15 s. **It was the checker.** Its HTTP library sends a first TCP keepalive after 15 s. If a machine has acknowledged a request
and then loses power, nothing else is ever sent on that connection, so that is when the call learns of it.

On two virtual machines, we froze a worker for 200 ms so that it had such requests, and cut its power for 3 s. All 64 of the checker's
HTTP sockets to it ended with no answer after 15.0 to 15.3 s. No other call took more than 3.5 s, and that worker
answered again as soon as it was back. Without the freeze, in two tries, no call took more than 1.1 s.
The checker waits so long on purpose, to hear what a stale holder says. A client should set a timeout, as the SDKs do.

## Three checks that failed now and then

**The `laggards` test** failed on 12 seeds of 24: those with a quicker network, and so more load. A follower could be sent 32
requests of any size unanswered, here 56 MB. It had to write them all before it could answer or take a snapshot, and its leader
kept its log meanwhile. With a bound of 4 MiB, the longest log in 60 seeds had 341 entries, where the test allows 511.

**`seeded_spreading` on seed 91** was never stuck. It leaves two disks of three slow, and has pages of one key, so about 650 pages
did not fit in the test's 60 s. Measuring the next page while the child takes the last saves one round of Raft in three, and
was not enough. The test now does not count the time in which a handover gets further.

**`a_missing_table_is_repaired`** failed once, and left no log. It ends by going on from node 0's disk alone. At the time, the term that
skips a lost node named node 0. If one node heard the order well after the other, node 0 was already leading, was shown a later
vote for itself, and never served again. `b8b0486` changed that 19 minutes after the test gained this ending. A script of
that race fails on about three seeds in four with the old line, and on none of 200 without. That this was the failure is our inference.
It did not recur in 36 runs of twelve copies on one core.
