# The store's share of a settle

[The fast path](fast-path.md) left an append at twice the prototype's wait, and the store at about 70 µs a settle. Figures are single runs of 7 to 14 s
on one 32-core virtual machine, with three synced replicas, six workers and the generator on it. Others used the machine, and were paused for these runs.

## Where an append waits

Throwaway timers followed every journal entry through all the processes, on one clock. These are means in µs, at 120,000 settles a second on 4.2 million accounts.

| | Before | After |
|---|---|---|
| Waiting for the next entry | 357 | 337 |
| Packing it | 149 | 14 |
| To the prompt follower | 168 | 140 |
| To that one's log thread | 98 | 78 |
| Its write and sync | 443 | 346 |
| From the quorum's last sync to applying | 289 | 182 |
| Sockets, answers, and the worker's own turns | 725 | 518 |
| **An append, as its worker sees it** | **2,229** | **1,615** |
| Its p99 | 5,322 | 3,269 |

We had blamed the hand-offs between threads. They cost some 50 µs each. What mattered more was that the leader's one thread was 67% busy, so that each
of an entry's three visits queued, and a fifth of that was LZ4. **Now the client compresses an entry, and only recovery ever unpacks it.** No replica does either,
and every copy on the way is of 40% of the bytes. By the leader's profile, it costs a worker about 1 µs a settle.

An entry every 300 µs rather than 500 took 70 µs off the mean, since the disk then queued, and cost 1.5 µs a settle. It was not kept. A follower could
write its log on its Raft thread and save two wake-ups, but a stalled disk would then stop that node's heartbeats.

## CPU

| µs a settle, over three nodes | Before, 120,000 | After, 120,000 | After, 200,000 |
|---|---|---|---|
| Claims | 24.2 | 15.4 | 10.2 |
| The records' Raft threads | 21.5 | 15.6 | 15.1 |
| The journals' Raft threads | 9.4 | 7.4 | 4.5 |
| Logs | 6.7 | 7.2 | 4.6 |
| **All of the store** | **70** | **50** | **42** |

- **A write-back is [not decoded into records](../crates/store/src/state_machine/write_back.rs).** A row ends with its record just as that was sent. All parsing
  is done outside the lock that claims wait for.
- **Lookups prefetch.** They used to read ahead with ordinary loads, which the next atomic instruction waits for. A miss costs 200 ns here.
- **The cache starts warm**, as below. About 7 µs of the first column was RocksDB reads, since those runs began from a saved image.

Prefetching where a checkpoint updates cached rows gained nothing that we could measure, and went.

With 42 million accounts, at 140,000 a second and still catching up after a start, the store took 60 to 64 µs. At 100,000, in two noisy runs, it took 76 and 81. Checkpoints are about 7 µs in the long run, by arithmetic from their profile, and a quarter of that is LZ4.
The benchmark's table of threads shows less, since it misses threads that have ended. One claims thread for each node, not two, saved 3 µs and was half busy at 120,000.

**Shipping the leader's sorted runs was not built.** Followers would then apply nothing, for perhaps 12 µs. But a new leader would first have to apply up to 128 MiB
of log for each group, which is about a second, and a failover has one second in all.

## Lighter loads

On 4.2 million accounts, with that day's changes to the worker too. The goals were a p99 of 4 ms, and half a core at 500 a second.

| Settles a second | p50 ms | p99 ms | The store's cores |
|---|---|---|---|
| 500 | 1.3 | 2.1 | **0.68** |
| 15,000 | 1.7 | 3.1 | 3.1 |
| 60,000 | 2.4 | **4.8** | 4.5 |

At 500, the journals take 0.40 of that, since each settle is an entry of its own.

## A warm successor

Only a leader had filters and rows, so its successor read RocksDB for every key, and so did it once it was handed its groups back. Now:

- **Every replica keeps filters.** Two of a settle's three keys are new, and need nothing else. The budget already had room. Each start scans all of a node's tables, and
  not a third. Scans that no leader waits for take turns, one at a time on a node.
- **A leader [loads rows by a scan](../crates/store/src/state_machine/cache/warming.rs)**, as far as there is room. So does a follower that is meant to lead, and it is handed its group only afterwards.

With 21 million accounts at 100,000 a second, we killed the node that led most. Appends resumed after 300 ms. Claims had a p99 under 4 ms
from 450 ms on, and were as before by 750. The benchmark still said 1.2 s, for one stall of 25 ms, which led to the next section.
A later run, on 4.2 million, said 0.3 s, but by a looser bar of 70 ms, which it takes from the run's own start. A planned restart there kept every second's p99 within 33 ms.

After a start of the whole cluster, 42 million accounts take 15 to 20 s to warm under load, and it does not carry 140,000 a second meanwhile. At first some rows were never loaded:
a node that won three elections at the start ran out of room, and did not try again once it had handed one group back.

## Stalls that were the allocator's

Traces showed appends or claims stopped for about 20 ms, with no slow sync. We put that down to mimalloc, which gives all free memory back about once a second, on whichever thread next
frees a page: one profile had 21 ms of `madvise` on the journals' leader. Nodes now do that [on a thread of their own](../crates/cli/src/allocator.rs), where it takes about 12 ms each time.
The one trace taken since had no stall of the store over 9 ms. That is thin evidence.

## Memory

With 42 million accounts, at 50,000 settles a second, a node's anonymous memory was:

| `cache-mib` | After 30 s | 60 s | 90 s | 110 s |
|---|---|---|---|---|
| 512 | 940 | 1,000 | 1,040 | |
| 2,048 | 2,130 | 2,290 | 2,370 | 2,420 |

So the excess does not grow with the setting, and is 400 to 550 MiB. We did not find what it is made of, nor whether the last of the creep ends. The suspects are spare room in the
buffers, the logs' indexes, merges' buffers, and a hundred threads' heaps. **The setting bounds the caches, and not the process.**

## The layout

The crate's top-level modules imported each other in circles, through `consensus`, `host` and `status`. They are now [layers](../crates/store/src/lib.rs). Older entries here use the old words:

| Then | Now |
|---|---|
| gate; standing | startup check; hard state |
| chart; seating | placement map; membership |
| territory; parcel | key range; chunk |
| order; offer | command; merge operand |
| lane; shredder | session; paced deletion |

Paced deletion stays, since [its gain was measured](journal-path.md#the-shredder-stays).
