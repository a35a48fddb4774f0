# Where a quorum write's time goes

## The problem

An idle store takes 1.0 ms over an append. At 100,000 settles a second it took 2.9, and a claim
4.8, and we could not say why: no thread of the store was much over half busy. So we put
throwaway timers around each step, and read the kernel's count of each thread's running and
waiting time.

All figures are from a 32-core AMD virtual machine with the whole cluster and the generator on it,
in runs of 5 s. It shares its host. When the host kept its cores waiting for 30 s in all, rather than 1,
the same program's p50 doubled. So only differences that repeat mean anything.

| Step, p50 in ms | 1,000 a second | 30,000 | 100,000 |
|---|---|---|---|
| One write and sync of the log | 0.28 | 0.41 | 0.64 |
| A journal entry, from proposed to applied | 0.79 | 1.13 | 1.85 |
| An append, as its worker sees it | 1.04 | 1.42 | 2.87 |
| A claim waits for its group's next proposal | 0.00 | 0.39 | 0.82 |
| Its rows are looked up | 0.04 | 0.10 | 0.37 |
| A claim or a write-back, as its worker sees it | 1.25 | 2.14 | 4.80 |

Three things stood out.

- **The disk does one thing at a time.** One thread alone syncs 32 KiB in 0.16 ms. Three take 0.39 ms
  each, and six 0.58. Three replicas on one machine are three such threads, so a second log thread
  could gain nothing. Direct writes took 0.29 ms with three threads.
- **The log's thread was computing, not waiting.** It ran for 55 to 70% of the time: compressing,
  copying into the page cache, and finding those pages again to sync them. Every group waits for it.
- **The first limit was not in the store.** Each worker's engine thread was 87 to 100% busy. See
  [a worker's CPU](worker-speed.md).

## What we changed

The leader compresses an entry once, on its group's thread, where each replica's log thread used to.
It then crosses the network small too. And the log is written in whole blocks, past the page cache.

Alternate runs at 80,000 a second, on 6 workers and 4.2 million accounts:

| | Log threads, cores | p50 ms | p99 ms | Store CPU, µs a settle |
|---|---|---|---|---|
| Before | 1.7, 1.6, 1.6 | 80.9, 17.4, 19.2 | 324, 36.9, 42.5 | 132, 140, 138 |
| After | 0.8, 0.9, 0.8 | 17.9, 13.9, 16.6 | 42.8, 27.5, 36.1 | 140, 146, 143 |

The host was busy during the first pair. The wait fell by a sixth or so in the others. The store's CPU did
**not** fall, since quicker rounds make more and smaller entries.

## What did not help

| Tried | Result |
|---|---|
| Short time slices for every thread, or only the store's | No change beyond the noise |
| Real-time priority for the store's threads, or for all | They no longer waited for a core, and p50 was no better |
| A core of its own for each Raft and engine thread | 8% less CPU in workers, but the rest were crowded: p99 98 and 244 ms, against 66 and 83 |
| A few cores of its own for each process | p99 56 and 154 ms |
| An allocator that never gives memory back | p99 43 and 86 ms |
| One journal group and three record groups | A third less store CPU at 30,000 a second, at the same wait. At 100,000, no better |

Once claims were [forecast](new-keys.md), we tried the limits on calls in flight again, in nine settings at 70,000 a
second, three times each: one, two or four claims, up to four appends, one or two proposals, fewer groups, and a
thread for each group. p50 was 7 to 20 ms, and followed the time that the host stole, not the setting. Four claims and four appends
may be a little better: 7.1 and 7.8 ms in quiet runs, against about 9. That was too little evidence to change them.

Groups are dealt to a node's threads in turn, and so are leaders to nodes. So with three threads, every group that a
node leads is on one of them: on separate machines it was 91% busy, and the others 23%. There p99 was
338 ms with three threads, and 132 with four. The commit "store: deal out first
the groups that a node is to lead" evened that, but on one 8-core machine at 25,000 a second p99 was 28, 33 and 32 ms
with it, and 25, 32 and 25 without. We took it back until it can be measured where the store has machines of its own.
It has [since come back](large-tables.md#threads).

We had guessed that the guest's scheduler stacked woken threads on busy cores. They do wait for a core for a
fifth as long as they run, but removing that changed nothing that a client could see.

## Following the slowest 1%

Timers on each settle, inside its worker, showed that much of the wait was for a turn. Two calls were allowed in
flight. They left together, came back together, and all that arrived in between waited a whole round trip.

| At 30,000 a second, ms | Gathering | Running | Waiting to append | The append | Its premises |
|---|---|---|---|---|---|
| The median settle | 1.01 | 0.53 | 0.50 | 1.60 | 0.13 |
| The 99th in a hundred | 4.18 | 0.70 | 1.22 | 2.79 | 0.27 |
| The median, with calls evenly spaced | 0.70 | 0.53 | 0.16 | 1.67 | 0.14 |
| The 99th | 2.43 | 0.52 | 0.31 | 3.76 | 0.78 |

So a call now waits until it is [a fair share](../crates/engine/src/calls.rs) of those in flight. And the follower whose answer
comes too late to count is a [spare](../crates/store/src/raft/peer/append.rs), which is sent to every 4 ms. Each row below adds to the one above.
They are three alternate runs of 4 s at 60,000 a second, on 841,000 accounts. The host was busy in the first round's first three.

| | p50 ms | p99 ms | Workers' µs | Store's µs |
|---|---|---|---|---|
| Before | 16.3, 6.4, 5.9 | 34.0, 14.1, 12.2 | 105, 107, 105 | 126, 160, 164 |
| Up to four calls, spaced | 8.3, 6.0, 5.2 | 17.3, 15.2, 13.2 | 112, 110, 104 | 144, 163, 165 |
| Spares | 8.2, 6.2, 5.9 | 16.8, 12.9, 12.4 | 112, 108, 106 | 136, 144, 144 |
| No [pause](worker-threads.md) in reading at this load | 6.0, 5.7, 5.5 | 13.2, 13.1, 12.0 | 121, 120, 116 | 145, 147, 146 |
| Four proposals in flight | 5.8, 5.4, 5.0 | 12.3, 12.4, 11.8 | 122, 120, 118 | 162, 164, 165 |
| Up to eight calls, which is what we kept | 5.4, 5.0, 4.9 | 12.4, 11.0, 10.8 | 123, 119, 119 | 169, 167, 167 |

That is about a sixth off the wait, for a twentieth more CPU. No one step is much beyond the noise, but for the CPU that spares save.

**With 42 million accounts, lookups are the largest part.** At 45,000 a second gathering took 3.3 ms of 7.2, since a group looked up one
batch at a time. Now four overlap. In alternate runs of 10 s, p50 was 9.3, 6.9 and 7.8 ms, against 10.5, 8.7 and 10.1. No gain showed in p99,
which was 19, 19 and 56 ms against 22, 23 and 20.

Two ideas lost.

- **Three record groups in place of six** save a quarter of the store's CPU on small data, at about the same wait. On 42 million
  accounts, before lookups overlapped, they carried 48,000 a second where six carried 87,000. We did not try again since.
- **Zeros written ahead of time.** Until the log is long enough to recycle its files, it stops for 2.5 to 4 ms in every 2 MiB, to fill more space with zeros. That
  is 14 times a second at 40,000 settles. The commit "store: fill the log's next file with zeros before it is needed" moved that to another thread. In seven
  pairs of runs p99 was higher with it in six, by 1 to 36 ms. We suppose that the next sync waits for those zeros, whoever wrote them.

## What is left

An entry costs about 0.4 ms of CPU over three replicas, however small it is, and wakes some fourteen
threads on its way. The profile is flat: at light load half is the kernel, and no function of openraft's has 2%. Entries are
made as fast as they finish, so this is a tax of three to five cores at any rate, and it keeps each group's
thread half busy, which doubles its every step. One connection and one round for all the groups between two
nodes would share that cost. A journal has one writer, so it could also do without a leader, as in BookKeeper,
and save a hop; but it would need a start-up rule and membership changes of its own.
