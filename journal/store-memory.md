# The store waits for memory

[The store's share](store-cpu.md) left it at 60 µs a settle, with claims that waited for the records' threads, and a memory setting that did not bound it.
The aim was 35 µs. **We reached about 46.** Figures are single runs of 8 to 60 s on one 32-core AMD virtual machine, with 42 million accounts, three synced replicas,
six workers and the generator on it. Its host was sometimes busy. The old program takes 50 to 54 µs there. Books were not read.

## The machine

| | ns |
|---|---|
| A cache line that another core wrote | 300 to 380 |
| A miss in 2 GB, or with huge pages | 490, or 240 |
| The same in batches of 16, on an idle machine | 37, or 13 |
| A page fault | 2,100 |

Under load, even a prefetched miss took 125 ns, which we put down to walking page tables. So the work is counted in pages touched, and not in instructions.

## What changed

A claim used to look in six places: both halves of the buffer, the filter, two generations of rows, and the grants. Every replica indexed every change, and a checkpoint then indexed it again for the cache.

- **The buffer has no index.** Changes are [appended](../crates/store/src/storage/table/changes.rs) to their slot's arena, and combined when they are sorted. Only a miss searches it.
- **The filter and the rows are [changed as entries are applied](../crates/store/src/state_machine/cache/mod.rs).** A checkpoint no longer touches them, so a lock for each slot, the
  count of writes, and the list of keys that came during a scan all went. A scan keeps checkpoints out instead.
- **A key that the filter has never seen is put, and not merged.** By [an earlier measurement](row-cache.md#what-tuning-rocksdb-could-do), that takes two fifths off its first merge. We did not measure it again.
- **There is one lock, and nobody holds it for the disk.** A write-back takes it to learn which lines it needs, lets go while they load, and takes it again.
- The engine, the grants and the rows share one [index](../crates/protocol/src/index.rs), and one prefetch.

| µs a settle, at 180,000 a second | Claims | Records' Raft | Checkpoints and readers | All | A claim's p99, ms |
|---|---|---|---|---|---|
| Before | 14.5 | 12.4 | 12.2 | 50.4 | Not measured here |
| The first try, which waited for memory under the lock | 13.6 | 19.6 | 9.9 | 55.3 | |
| With larger batches, and one claims thread | 10.9 | 17.6 | 11.7 | 51.3 | 2.1 to 2.9 |
| With huge pages, and two claims threads | 11.5 | 13.1 | 13.9 | 49.2 | 1.2 to 1.9 |
| **No huge pages, and waits outside the lock** | 10.5 | 13.7 | 10.6 | **45.6** | **1.2 to 1.6** |

The second and third rows were built incrementally, which inlines less. The fourth includes rebuilding every filter, so filters now begin larger. The journals and the logs take another 9 µs throughout.

**We had expected followers to become nearly free, and they did not.** Appending to 340 buckets touches about as many pages as the index did. The gain is in claims, and in memory.

Two runs of 60 s at 150,000 a second took 48.6 and 53.1 µs. Merges began at the end of the first, and ran for a third of the second. Their p99 was 11 ms and 373 ms. In the second, the journals' log twice
stopped for up to half a second, some 9 s after the merges had ended. Freeing their files is the suspect, but others were using that disk.

## What else was tried

| | Result |
|---|---|
| Journal entries 250 µs apart, not 500 | **Kept.** An append's median fell by 0.17 ms, for 1.4 µs. At 60,000 a second, on 4.2 million accounts, an interval of 200 µs took p99 from 4.2 to 3.8 ms. No interval at all did as well here, but was not tried on slow disks. |
| Checkpoints with turns, and no phases | **Kept.** They were spread as evenly as with both. |
| One claims thread for each node | 3.5 µs less and no slower at 140,000 a second. But two are 72% busy at 98,000 when most claims miss the cache. |
| Huge pages | Perhaps 4 µs. A first touch stalls a thread for up to 6 ms. |
| Write-backs of 512 after-images, with checkpoints in the idle class | Nothing |
| A core for each busy thread | 3 µs less in the journals' threads, and an append's p99 doubled |

Nearly half of a claim's cost is now the kernel's, for each message. Workers send 0.5 to 0.8 claims a settle, so larger batches are the next gain.

At 500 settles a second the store took 0.9 cores, on eight shared ones, against a goal of 0.5. The journals alone took 0.53, since each settle is synced on its own. Grants are now persisted after 750 ms and not 500, so that
a quiet worker's write-back comes first. We did not measure that.

## A cold start

One scan now builds a slot's filter and loads its rows, with no allocation for each row, and a cold leader has three scanners. With the files in the page cache, a cluster served 100,000 a second from its first second,
with a worst second's p99 of 20 ms. Its scans were over in about 4 s. They had taken 15 to 20, on a slower machine.

With 21 million accounts at 100,000 a second, p99 was within 10 ms again 1.9, 0.6 and 1.0 s after a leader was killed. The old program took 0.6 and 0.7, with longer waits meanwhile. We did not find what made the first run late.

## Memory

Buffers and cached rows were counted by their contents, and kept in vectors that doubled and were never given back. They are now in [chunks](../crates/store/src/storage/table/arena.rs), and counted by what they ask for.
After 30 s of load, a node had 2.5 GiB where it had had about 4. The setting now also keeps a reserve.

| `cache-mib` | Of which for records | A node's peak, MiB | Run |
|---|---|---|---|
| 512 | 512 | 650 | 45 s, 10 million accounts |
| 1,024 | 768 | 1,083 | 25 s |
| 1,024, and freed memory given back at once | 768 | 1,016 | 25 s |
| 5,373 | 4,989 | 5,842, level from the third minute | The long one below |
| **1,024, with today's reserve of 256 MiB and a sixth** | 640 | **1,113** | 45 s |

**So it is still a target and not a bound.** A larger reserve did not lower that peak, which says that part of the excess does not follow the caches. Merges that run together, and the pinned filters of
unmerged runs, are the suspects. The large setting was not run again.

## Ten minutes on large tables

A ride takes about 190 bytes on each replica, compressed. So 300 million need 170 GB, and the run's own rides 35 more. An 85 GB disk had room for **41 million** old receipts. This is one run at 98,000 a second, on another machine of the same kind.

| Minutes | The median second's p99, ms | Cores stolen by the host |
|---|---|---|
| 0 to 1 | Overloaded, with 495,000 requests unanswered | 5 |
| 1 to 6 | 17 to 50 | 0 to 1.7 |
| 6 to 10 | 9.2 to 11.2 | 0 |

**It misses the goal of 10 ms.** The store took 128 µs a settle. Merges took 35 of those, about three cores throughout, and claims with their readers 42. We think that receipts had pushed the accounts out of the cache, since nothing tells
a new row that will be read from one that will not. A miss costs about 50 µs. Nothing crept upwards.
