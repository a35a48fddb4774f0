# A path of their own for journals

With soft claims, a commit waits for one quorum write: its append. That shared a log, a
committer and a thread with the record groups, whose entries are large and which nobody waits for.

Figures are from one 32-core virtual machine with all three nodes on one disk. Others used the machine that day, and were
paused for these runs, which took only 2 to 5 s. So they show large differences and no others. *Appends* is a throwaway program: six
writers, each appending every 0.5 ms, 485 bytes a settle, and nothing else. CPU is over all three nodes.

## What changed

- A node has **two logs**, each with its committer. Journals and the meta group also have their own Raft thread.
- **One journal group for every three nodes**, laid out so that each node has about one replica.
- While an entry is in flight, **the next is 0.5 ms behind it**. A trim goes with the next append.
- New space in a log is **filled 64 KiB at a time**, by the write that reaches it, and spare files outlive a restart.

| Appends, 200,000 settles a second | p50 ms | p99 ms | µs a settle |
|---|---|---|---|
| Three groups on the shared threads (the machine was not paused) | 1.3 | 6.0 | 18.1 |
| Three groups on one thread, two entries in flight | 1.2 | 2.6 | 15.1 |
| One group: one, two and four entries in flight | 1.8, 1.4, 1.3 | 3.7, 3.6, 3.2 | 9.3, 11.5, 12.3 |
| The same with two, and no compression | 1.3 | 3.7 | 11.7 |
| **One group, paced, and a checkpoint for each 128 MiB rather than 32** | **1.3** | **2.0** | **8.2** |

In the real benchmark at 130,000 a second, the journals' threads took 14.0 µs a settle with no pacing, 11.7 at 0.5 ms, and 10.9 at 1 ms.
The leader's thread is about 60% busy at any rate from 15,000 a second to 180,000, where the journals took 9.1 µs. Two fifths of that thread is the kernel's:
it reads and answers each worker's append on a socket of its own.

**The goal was under 1 ms for 5 µs, and neither is met.** They pull against each other. An entry costs about 0.5 ms of CPU
however small it is. Half is the kernel's, for some ten sleeps of about 25 µs on this machine, and the rest is spread over
openraft and tokio with no function above 2%. Bytes cost about 3 µs a settle, of which compression and copying are each a third.
Compression pays for itself in the copies after it, and more than halves what the disk and the network carry. A leader now keeps what it packed, and
so decompresses nothing; that was done from the profile, and not timed.

## Light load

The aim was half a core for three nodes at 500 settles a second, from 2.1. **It is 0.84.** With no load at all they take 0.24, for heartbeats,
probes and eight workers' renewals.

| Cores | Journals and roster | Record groups | Claims |
|---|---|---|---|
| Idle | 0.08 | 0.15 | 0 |
| 500 a second | 0.45 | 0.28 | 0.10 |

At that rate each settle is an entry and a claim of its own, which come to 0.47 with nothing else. Only making a lone request wait would lower that.
Write-backs, which nobody waits for, already do. Slower heartbeats would save some 0.04, and make failover slower or less sure.

## Zeros

Space that was never written costs each sync a commit of the file system's journal. We filled 2 MiB at once, which stopped every
replica together for 3 ms. [Filling on another thread](quorum-write.md) had not helped, since the disk does one thing at a time. Small pieces do.

| Appends, 60,000 a second, while the log grows | 2 MiB | 256 KiB | 64 KiB |
|---|---|---|---|
| p99 ms | 3.1 | 2.0 | **1.5** |

**Rotating still stalls** a log for 2 to 4 ms in each 32 MiB, which is 0.4% of the time at the full rate. Replicas rotate together, and
we left it so: apart, the leader's stall and its prompt follower's would each be felt.

## Priorities

We tried short time slices for the threads that commits wait for, and three ways for checkpoints to yield: the idle class, a niceness of 10, and long
slices. The commit "store: trials of priorities, paced entries and the shredder, behind switches" has them.
With 17 cores of 32 busy, the journals' threads waited for a core for 1 to 5% as long as they ran, whatever the setting. Squeezed onto six cores, p99 was 8 to 24 ms, and
the same setting twice gave 11 and 23. **No gain could be measured**, so the slices went.

Checkpoints kept the niceness. It costs one call, and they are the one long job that ran as the equal of a commit. In the idle class they waited
for a core three times as long as they ran, and a late checkpoint stops write-backs. The records' Raft threads are not lowered, since a leader's hold the lock that claims need.

## The shredder stays

Beside appends at 200,000 a second, we deleted three files of 64 MiB each second, as merges do. The disk is told of all that is freed.

| Freed | p99 ms | p99.9 ms |
|---|---|---|
| At once | 14.6 | 25.9 |
| **2 MiB at a time** | **2.0** | **2.8** |
