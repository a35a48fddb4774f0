# Keeping the tables out of the way

With much data, or over much time, the tail crept to seconds and the store's memory rose
([the long run](separate-machines.md#much-data-and-much-time)). This is what we found, and what we
changed in how a store node treats entries once they are committed.

Everything was measured on an 8-core virtual machine that ran three store nodes, two workers and
the generator, so it was short of CPU. Its host took up to 3.7 of the cores at times. **None of it
has been measured at 200,000 a second.**

## What made the worst seconds

We expected the disk. It was mostly **CPU, in bursts**. All 18 replicas fill at one pace, so they
all compacted at once, on up to 3.5 cores at the priority of the threads that answer. And each of
those compactions merged four small runs into the whole table: the first of one table read
273,000 rows, and its ninth 2.5 million. So the bursts grew with the data. Meanwhile a probe's `fdatasync` never
took more than 13 ms, in a run whose p99 was 537 ms.

## The design

- **Runs of like size are merged** (RocksDB's universal compaction), six or more at a time, so the
  times that a row is rewritten grow with the logarithm of its table. The price is more runs for a
  lookup to try, and room on the disk for a second copy of a table while it is merged whole.
- **Runs are larger.** The buffer charges a row 33 bytes beyond its own, not 128, and the log that
  a group keeps grows with the buffer. So more is replayed after a crash: up to 128 MiB for a group.
- **Merges have the lowest priority, and one pace for the node**, which RocksDB tunes to the
  lowest that keeps up. Checkpoints are spread evenly over the replicas.
- **A run is drafted in memory**, and copied to the disk 256 KiB at a time.
- **Deleted files are freed 2 MiB at a time.**
- **Forgotten ids go at the next merge.** One is forced for the sake of idle tables, and is followed
  by a pause of two seconds for each MiB beyond the first 32. At first the pause was 100 times the merge's length,
  but on a busy machine a tiny table's merge waited seconds for a core, and its test timed out, we think for that reason.
- **Scans and listings read through the buffer**, which is kept in parts by slot, and no longer write it out.
- **The buffer overlaps its waits for memory.** It touches the places of all an entry's keys
  before it uses any. That took a hash table of our own, since no library's lets us. It went from
  12% of the store's samples, with the larger buffer, to about 5%.
- **Cached rows are read on the group's thread**, and only the rest wake another. Filters have 14
  bits a key, since a false hit in any run now costs that waking too.
- **RocksDB allocates through mimalloc**, and its memtables are charged to its cache.
- **A round of write-back starts early** once it would fill a call to every shard.

## Old against new

`bench steady --rate 20000 --scale 0.25` for 60 s, alternately. "New" is the old program with only the
merges, their pace, the buffer and the allocator changed: it ends at the commit "store: overlap the
buffer's waits for memory". The rest of the list came later, and is under *Trials*.

| | p50 ms | p99 ms | Worst second | Store's µs | Workers' µs | Import of 10.5 million, s |
|---|---|---|---|---|---|---|
| Old | 40, 49, 48 | 598, 913, 950 | 737, 1,311, 1,253 | 199, 206, 207 | 83, 89, 89 | 61, 61, 59 |
| New | 30, 54, 20 | 104, 226, 70 | 191, 348, 117 | 143, 156, 149 | 95, 111, 94 | 49, 58, 55 |

Larger runs put merges off, so a minute flatters the new CPU. The workers' rose, perhaps from smaller batches.

## Twenty minutes

15,000 settles a second on 4.2 million accounts, with an id window of 60 s and the caches of the
earlier long run: 128 MiB for a worker, and 256 for a store node. It ended with 18.0 million receipts
and 2.2 GiB of tables on each node, and the books balanced. p99 over the whole run was 221 ms,
against 672 ms for the earlier one at 12,000 a second.

| Minutes | Median one-second p99, ms | Worst, ms | Earlier run's worst | Largest store node, MiB | Earlier run's |
|---|---|---|---|---|---|
| 0 to 5 | 43 | 594 | 328 | 801 | 596 |
| 5 to 10 | 59 | 477 | 264 | 807 | 595 |
| 10 to 15 | 118 | 424 | 856 | 822 | 654 |
| 15 to 20 | 87 | 309 | 1,303 | 856 | 710 |

The worst second no longer creeps. **The median second still did**, and memory began higher and rose
by 55 MiB. The earlier run's sizes are from the end of each stretch, and these are the largest in it.

Merges took about 0.75 cores in that run. The pause after a forced one was then 20 times its length,
which alone allows 18 tables 0.85 cores. It was lengthened afterwards, and the run was not repeated.

Much of the memory was huge pages that the allocator had barely used. With a cache of 32 MiB a node
had 421 MiB of its own with them, and 187 without. They have since been turned off. A node with a
cache of 64 MiB then stayed between 277 and 292 MiB, for a minute at 4,500 settles a second, on a
busy machine. So **`--cache-mib` bounds what grows with the data, and not the whole process.**

## Thirty minutes

The run was repeated at `88da7a1`, at 14,000 a second, and nothing crept. It is in
[the results](runs-headlines.md#half-an-hour).

## Trials

Three writers each made a 48 MiB file a second, while a probe overwrote and synced 4 KiB. These are
its p99s in milliseconds. The host was busy during the second round.

| How the file is written | | | |
|---|---|---|---|
| Not at all | 0.40 | 3.39 | 0.63 |
| As RocksDB does: 1 MiB at a time, dropped from the cache, and read back | 3.11 | 8.81 | 3.00 |
| 1 MiB, then a sync | 3.07 | 1.90 | 0.84 |
| **256 KiB, then a sync** | 0.88 | 5.37 | 0.56 |
| The same, with a pause as long after each | 1.07 | 9.72 | 0.78 |

The same three then each deleted such a file a second. This disk is told of all that is freed.

| How the file is freed | | | |
|---|---|---|---|
| At once | 7.65 | 7.43 | 7.99 |
| **2 MiB at a time** | 2.64 | 1.06 | 1.38 |

The commit "store: trials of tiered compaction, pacing and caches, behind switches" has levels, the
LRU cache and smaller pieces of filter. Single runs of the last two were within the noise, and levels
were not run again. Reading cached rows in place gave 157 µs of the store's CPU a settle against 167, in one
run each. Early write-back, at a quarter of the present threshold, could not be told from the noise. It stays since
it makes bursts smaller by construction, and the calls no smaller.

RocksDB can pace its own deletions, and did so for a while, through `unsafe` calls. But it frees up
to 64 MiB at once, which is a whole run.

## Left open

- A listing still looks at every buffered key of its space, on its group's time.
- A node that has more record groups than a founder has more buffers, beyond `--cache-mib`.
- Data beyond the page cache has not been measured, nor has a snapshot's transfer under load.
- A fact is still in the log twice, once in its journal and once when it is written back.
