# A leader's death, and the length of a restart

Figures are from `leaseflow verify` on an 8-core virtual machine, unless they say otherwise.

## A leader whose process is gone

A killed worker was recovered at once, but a killed store leader was waited out like a silent one, for
half a second. Now a follower whose leader's connection ends dials it. If that is refused, it
[campaigns at once](../crates/store/src/replica/succession.rs). It is an ordinary election, with a pre-vote,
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
We think that this is the larger cause, and **it is not fixed**. Ending commits at 1 MiB made no difference
in one run of 200 s on the 32-core machine, whose logs may have been too short to show any.

Writing one commit as several small batches would cost no more syncs. But raft-engine checks only the last
batch's entries when it opens, so a loss of power could leave damage that is found later. Saving where each
leader's entries end would avoid the reads altogether, and needs a new format.

**Also not fixed:** old entries are also dropped by the bytes appended since the start. A node that always restarts
before a group has logged its whole allowance never shortens that log.

## Two waits of 15 s

After a worker's machine lost power, the longest wait was sometimes 15.2 to 15.3 s. We suspected the store client's own bound
of 15 s. **It was the checker.** Its HTTP library sends a first TCP keepalive after 15 s. If a machine has acknowledged a request
and then loses power, nothing else is ever sent on that connection, so that is when the call learns of it.

On two virtual machines, we froze a worker for 200 ms so that it had such requests, and cut its power for 3 s. All 64 of the checker's
HTTP sockets to it ended with no answer after 15.0 to 15.3 s. No other call took more than 3.5 s, and that worker
answered again as soon as it was back. Without the freeze, in two tries, no call took more than 1.1 s.
The checker waits so long on purpose, to hear what a stale holder says. A client should set a timeout, as the SDKs do.
