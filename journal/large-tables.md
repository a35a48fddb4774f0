# Large tables

Four things went wrong only with much data: a settle cost the store more, merges filled disks, the
books took minutes to read, and some numbers of threads were a trap.

Unless we say otherwise, figures are from an 8-core virtual machine that ran the store, two workers and the
generator. **Its host was often busy**: one program's p99 varied threefold between runs. So we trust counts of
CPU more than waits. Nothing here was measured on a quiet 32-core machine.

## What large data costs

One store node with two record groups, at 35,000 settles a second. So each group had as many keys as at
scale 1, and the load that it would have at 105,000. Each row is one run, and CPU is in µs a settle.

| Accounts | Cached rows sought on the group's thread | Groups' threads | Readers and runs | Merges | Log | p50 ms | p99 ms |
|---|---|---|---|---|---|---|---|
| 295,000 | Up to 16 | 39 | 8 | 0 | 10 | 4.3 | 9.4 |
| 13.9 million | Up to 16 | 37 | 28 | 5 | 9 | 4.6 | 10.0 |
| 13.9 million | Up to 1,000 | 50 | 12 | 7 | 8 | 5.9 | 18.0 |

Lookups add about 17 µs a settle, at the leader only. Merges add 5 or more at every replica, and far more in a short run
at a low rate: merging a table of 7 million rows takes a core for 3 to 9 s, whenever it falls due.

We had suspected decompression and the cache's size. But after a few seconds nearly every block was cached, and a
key still cost 6 to 9 µs, against 2 on small data. The profile shows binary searches of indexes and blocks, and
probes of the cache and of filters. We take those to be waits for memory.

### What we tried

A throwaway program read one cold key for every two absent ones, in a table of 7 million rows. These are µs a key,
in single runs.

| Filters and indexes of merged runs | Newer runs | One at a time | In batches |
|---|---|---|---|
| **In pieces of 16 KiB** | 3 | 2.9 | 2.2 |
| The same | 9 | 6.3 | 3.4 |
| In pieces of 4 KiB | 3 | 3.2 | 2.6 |
| In pieces, pinned | 3 | 2.6 | 2.0 |
| In pieces, and a hash in each block | 3 | 3.8 | 2.8 |
| In pieces, searched by interpolation | 3 | 3.7 | 2.8 |
| Whole | 3 | 1.9 | 1.3 |
| Whole | 9 | 3.9 | 2.0 |

**Little of that survived in the real store**, where a reader wakes with cold caches.

- **Batches** are kept. With each reader choosing at random, so that both ways met the same noise, they cost 10 to 17% less in
  six stretches of 10 s.
- **Whole filters** gave 6.8 µs a key against 7.6, in the one quiet run of each, and would let memory grow with the data. They are not used.
- **Sending more lookups to readers** was a mistake. The commit "store: merge one table whole at a time, and look rows up in
  batches" kept only 16 keys on the group's thread. With one group at 30,000 a second, three alternate runs gave a p99
  of 64, 38 and 71 ms with a limit of 32, and 39, 42 and 37 with 128. The program before either change gave 42, 20 and 36. The limit is 128 again.
- **Merging at ten runs rather than six** makes merges rarer, and costs each lookup some probes. In one run of 40 s each,
  a table was merged once rather than twice. The store's CPU was 77 and 79 µs, which is within the noise.
- **The idle scheduling class for merges** gained nothing over the lowest priority. Two spinning processes raised p50 by about a third
  in either, so a merge hurts just by using a core.

**A trap.** Going by its source, RocksDB's batched read does not honour "cached only" as its single read does. It may
read a file, or give an uncached row as empty, which we would take for absent. So batches are only for threads that may wait.

So large data is **not** as cheap as small. Huge pages for the block cache might shorten the waits for memory, and were
not tried in the store.

## Room for merges

A node's tables grow at one pace and forget ids at one moment. So they were merged whole together, and each needs
room for a copy of itself meanwhile.

| Option | |
|---|---|
| Few threads for all merges | Short merges would queue behind long ones, until runs piled up and claims stalled. |
| RocksDB's own pool for a table's oldest run, with one thread | A forced merge that is queued there cannot be called off through these bindings, so closing one table would wait for another's merge. |
| **A turn, awaited where a merge's filter is made** | That is before it writes anything, for forced and automatic merges alike. The wait ends when the table closes. |

Only whole merges wait. So that the others stay small, a table is now merged whole once its newer runs are a quarter
of its oldest, and not one and a half times. A row is rewritten more often by whole merges, and less by lesser ones.
If whole merges fall behind, lesser ones grow, so a quarter is not a hard bound.

## Exports

An export read one page of one shard at a time, and the benchmark parsed its lines on one thread. Now up to 16 shards
each have a page on its way, a line is spelled with no allocation, and the benchmark parses on up to eight threads. It checks
just what it did. It also keeps eight imports in flight for each worker, as `leaseflow import` does, rather than two.

At scale 1, with three store nodes, the books were read in 22.2 s, in one run. The import took 128 s, and is short
of CPU there: its profile is flat. The old program's took 191 s, but with 94 s of steal.

Three alternate runs on 6.3 million accounts, with an id window of 5 s, so that whole merges ran throughout:

| | Import, s | From the end of the load to the report, s | Tables' peak over their later size | Steal, s |
|---|---|---|---|---|
| Old | 26.2, 28.3, 32.7 | 17, 16, 17 | 1.39, 1.37, 1.65 | 10, 4, 34 |
| New | 19.5, 19.7, 19.8 | 5, 5, 6 | 1.13, 1.38, 1.18 | 2, 5, 15 |

One table's room would be 1.17. The peak also counts superseded rows, which may be why one run was above that, but we did not
find out. At scale 1, with no id window, it was 1.25 before and 1.16 after. No run here was large enough to fill a disk.

What a backup now does to the waits of a busy cluster has not been measured.

## Threads

Groups were dealt to threads in turn, as leaders are to nodes, so [with three threads](quorum-write.md) one had all of a node's
leaders. Now those that it is to lead are dealt first. With three nodes of three threads at 15,000 a second, the busiest thread
of each was 46 to 52% busy, and is now 35 to 37%. p99 was 19 ms before and 23 after, in one run of 8 s each: as
before, one machine shows no gain. It has not been run again on separate machines, where the trap cost 200 ms.
