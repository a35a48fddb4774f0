# The store's data path: what a wake-up and a missed line cost

The goal was 20 µs a settle over three replicas, secured, and half a core at 500 settles a second. **Both were missed.** The store takes 52 µs at 150,000
a second, where it took 58, and 41 at 235,000, which was all that the generator and the hottest worker could give. At 500 a second it takes 1.1 cores, as before.

*Idle* is one 32-core EPYC virtual machine with nothing else on it: six workers, three nodes, TLS, 2.1 million accounts, and runs of 13 s. Those include checkpoints but
no merges, and check answers but not books. *Busy* is a like machine with a load of 20 to 75, and four workers. Figures are µs a settle, from one run unless they are a range.

## Where it went

By perf at `b160eb71`, busy, at 100,000 a second:

| Threads | µs | Of which |
|---|---|---|
| The records' Raft | 22.3 | Applying about 9, the kernel 4.2, LZ4 1.1 |
| Claims | 16.2 | The kernel 6.8, lookups and grants about 3 |
| The journals' Raft and log | 23.1 | The kernel 11.1. Nearly all is for each entry, and not for each byte. |
| Checkpoints | 8.2 | Sorting about 2 |
| The records' log | 3.5 | |

Two costs of this machine explain why the profile is flat:

- **A thread uses 70 to 100 µs each time that it wakes**, even for one small message. So an entry costs three replicas 1 to 1.5 ms, and a write of claims about 100 µs.
- **A load that depends on another takes 329 ns, and one of 50 that were prefetched together takes 12.** A page's first touch takes 2.4 µs.

## What was kept

| Change | Where | Before | After | Measured |
|---|---|---|---|---|
| Memory is [prefetched a level at a time](../crates/store/src/state_machine/prefetch.rs), after-images are [read where they lie](../crates/store/src/state_machine/raw_image.rs), and TLS [reads 64 KiB](../crates/net/src/tls/read_ahead.rs) and not 4 | The records' Raft | 19.3-20.5 | 15.8-17.8 | Idle, 150,000. These three were not measured apart. |
| A busy group [waits up to 1 ms](../crates/store/src/raft/replica/proposer.rs) between entries, and not 250 µs | The journals | 14.6-15.3 | 11.3-11.8 | Idle, 150,000. With 600 µs, 12.7. |
| Write-backs of 512 after-images, and not 128 | The records' Raft and log | 18.0-20.3 | 18.5 | Idle, 150,000: within the noise |
| Write-backs are gathered for 50 ms, and not 20 | The same | 18.5 | 15.7-15.8 | Idle, 150,000 |
| A client keeps its grants as bytes | A worker's resend queue | 0.24 | 0.18 | Busy, by perf, at different rates. It also takes under half the memory, by arithmetic. |
| A request wakes only the proposer, and not a select of sixteen tasks | That select's own code | 0.56 | Under 0.1 | Busy, by perf. No thread's total showed it. |

Prefetching did nothing that we could see for claims, which have about ten keys each. Nor did sorting twelve bytes at a time.

The gains add up to 9 µs, and the total fell by 6. Over the same hours, workers became quicker and so sent smaller batches of claims, which went from 12.3-13.3 to 15.4.
And [generations](../docs/internals/generations.md) took checkpoints from about 8.3 to 8.9.

| Idle, with all of that day's changes | All | Records | Checkpoints | Claims | Journals | p50 / p99 ms |
|---|---|---|---|---|---|---|
| 100,000 a second | 63.6 | 17.3 | 6.9 | 21.0 | 17.5 | 5.6 / 12.1 |
| 150,000 | 51.9 | 15.2 | 8.9 | 15.4 | 11.7 | 7.0 / 14.7 |
| 237,000, of 300,000 offered | 41.0 | 15.4 | 11.5 | 6.1 | 7.2 | Overloaded |

What the longer pause between entries adds to a wait was not measured alone, nor across zones. By arithmetic it is 0.4 ms on average. A recovery's last, small write-back
may wait 30 ms longer. When the node that led most was killed at 100,000 a second, waits were normal after 0.5 s, and the books balanced.

## Doing record work once

**Followers that file in bulk gained nothing.** In `23620940`, a follower only appends each write-back to a backlog, and files 4 MiB of that at once, sorted by slot.
A new leader first files what is left, which by the profile is some 10 ms. In three alternate runs, busy, at 120,000 a second, the records' Raft threads took 15.5-15.9, against
15.2-16.2 without. It saves on prefetching, and spends that on one more copy and on gathering the keys again. It was removed.

**Shipping finished runs could save 9.5 µs at most, and was not built.** For that bound, followers dropped their write-backs unread, and nothing was shipped. Idle, at 150,000,
the store went from 50.3 to 40.8: 5.2 less in applying, and 5.4 less in checkpoints. Against that:

- A new leader would first apply its log since the last run. That is up to a million after-images for each group, at about 0.55 µs each, so a failover would go from 0.5 s to about 1. That is arithmetic, and not a run.
- Which generation a row goes to depends on a replica's own filters and merges, so replicas would have to agree on those too.
- A follower would take rows that its own log had not given it, so the guards against disks that go back would have to be argued again.

It is still the largest single saving left.

## What else failed

| Tried | Result |
|---|---|
| Huge pages for the whole heap | A dependent load fell to 197 ns, but the records' Raft threads took 13.8-15.0 against 14.3-16.2, and the store no less in all. Busy, two runs each. A huge page's first touch took 4.6 ms. |
| One beat for a replica's periodic checks, in `a48bc349` | An idle store woke a tenth less often. At 500 a second it took 2,174-2,256 against 2,084-2,387. Removed. |
| Three threads for records and one for claims, and not five and two | 40.2 against 41.0, overloaded |
| Gathering write-backs for 200 ms | 2,026 against 2,319 at 500 a second, which is near the noise. Not worth a slower recovery. |

A claim of only a hash was not built. Decoding keys is about 0.2 of the claims' 16 µs, and the leader needs the whole key to persist a grant.

## The roofline, and what is left

A settle is 4.6 after-images on each of three replicas, and 3.3 claimed keys. These are estimates for 400,000 a second.

| | Floor on this machine | Now | What would close it |
|---|---|---|---|
| Journals | 2.5: an entry each millisecond | About 5 | A path for entries with fewer tasks and thread changes than openraft's. One entry is some 20 wake-ups. |
| Claims | 3: six workers, three nodes, a write each millisecond | About 6 | A worker that calls once a millisecond from 15,000 a second up, at the price of that wait |
| Records | 5: LZ4, TLS, the log, and 0.15 µs an after-image | 15 | Shipping runs, 5. Some 25 copies of each byte, 1.3. |
| Checkpoints | 3: once | 9 to 11 | Shipping runs, 5 to 7 |

So this design should take about 35 µs at 400,000, or 25 with shipped runs, and its floor is about 14.

At 500 a second each settle is an entry, so the journals take 0.7 of a core. With next to no load the store takes 0.45, for eight groups' heartbeats, probes and renewals. Half a core would
need heartbeats that are shared between groups, and entries that wait for each other even when the store is idle.
