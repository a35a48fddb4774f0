# Claims that do not wait for RocksDB

Once claims were answered from a leader's memory, reading their rows was the store's bottleneck. On a quiet
32-core machine with 42 million accounts, at 100,000 settles a second, the claims' threads took 44 µs a settle and were
80% busy. Merges took 17 µs and checkpoints and readers 16. A settle claims three keys, and two of them do not exist.

**Unless we say otherwise, the machine below was shared and often overloaded**, which inflates CPU times. Each figure is from one run.

## What tuning RocksDB could do

A throwaway program wrote 3 million rows, shaped like a settle's, as 10 runs. It read them in pairs, and merged them.
These are µs of CPU a row.

| Change | Writing a run | Bytes | Absent key | Cold row | Merge | Merge again |
|---|---|---|---|---|---|---|
| **None** | 0.45 | 59 | 3.3 | 13 | 1.33 | 0.60 |
| No compression | 0.39 | 103 | 3.6 | 14 | 1.12 | 0.54 |
| Faster LZ4 | 0.41 | 68 | 3.5 | 12 | 1.27 | 0.58 |
| Blocks of 8 KiB, and 10 bits a key | 0.43 | 56 | 4.3 | 12 | 1.17 | 0.55 |
| Blocks of 16 KiB | 0.42 | 55 | 3.8 | 13 | 1.26 | 0.59 |
| Whole filters, and 20 runs | 0.46 | 59 | 6.1 | 18 | 1.30 | 0.62 |
| Puts instead of merge operands | 0.43 | 59 | 3.9 | 9 | 0.77 | 0.57 |

We had expected block sizes and compression to matter. They do not, so none was changed. A settle's lookups cost 20 µs
at best, and each run adds 0.3 µs to each key. Fewer runs mean more merges, and one pass over a settle's ten rows (three
replicas' worth) costs 12 µs. So RocksDB alone cannot make both cheap. Puts would need each replica to read before it writes.

## The design

A leader has a [row cache and a Bloom filter](../crates/store/src/state_machine/cache/mod.rs) for each slot.

- **They stand for the table, not for the latest state** ([since changed](store-memory.md)). Keeping them current as entries are applied would spare a claim
  the buffer, but would lengthen the lock that claims wait for. Instead a checkpoint updates them, once for each row, at a low priority.
- **Only a leader has them** ([since changed](store-cpu.md#a-warm-successor)). On every replica they would take three times the memory and the scans. So a new leader reads
  RocksDB on other threads, while it builds its filters a slot at a time, at about 0.5 µs a key.
- **A full filter is built again** with room for eight times its keys, which also sheds those that were deleted. Its size is capped.
  By arithmetic, three nodes with 5 GiB each have about 1% of false positives at a billion keys, and 5% at two.
- **New rows are cached while a quarter of the budget is free**, but never evict any. So an import leaves the cache warm, and a
  stream of receipts cannot flush it. Ids are left out.
- **Eviction is by generations**, in the buffer's own packed tables, at about 85 bytes for an account. By our estimate a library's cache would take 130.
- **No claim reads RocksDB on its own thread any more**, even from the block cache.

With the cache in front, runs cost less, so they are merged at 16 rather than 10. A table is merged whole when it has doubled,
and not when it has grown by a quarter. By arithmetic, whole merges then rewrite a row twice instead of five times. The price is disk, and slower cold reads.

## Checkpoints

Half of a checkpoint's CPU was our own sort. It read rows from all over 128 MiB, and names such as `wallet:…` tied on their
first 16 bytes. Now each slot's changes lie together, and are radix-sorted within the processor's cache.

## Results

| µs a settle, over three replicas | Claims' threads | Checkpoints and readers |
|---|---|---|
| Before: 100,000 a second, 42 million accounts, quiet | 44 | 16 |
| With the cache: 60,000 offered, 6.3 million accounts, overloaded | 11 | 21 |
| And the new sort: the same, less overloaded | 14 | 12 |

On a quiet machine, with 16.8 million accounts at 100,000 a second, the node that led most groups was killed. p99 was back
within 44 ms after 1.3 s, against a target of 1 s. Over that run, claims' threads took 19 µs and readers 11: a cold cache is costly.

## With a small cache

With 256 MiB a node and 12.6 million accounts, at 30,000 a second, the books balanced, but nearly every account was a miss. Claims'
threads took 64 µs a settle and readers 93, largely in waking each other. On an overloaded machine with 128 MiB, a node
came to have 1,000 threads and 1.1 GB. Readers are now limited to 12 for each claims' thread. A node then had
100 threads, but still 630 to 750 MB, where the old program had 330 to 380 in a smaller import. **We have not found out why.**

## Left open

- A claim with one or two misses could read them in place, while reads are not waiting for the disk.
- Nothing was run for ten minutes, or with old receipts loaded. Merges should come to about 20 µs a settle in the long run.
- Applying a fact still decodes and encodes it. That was about 4 µs a settle, and waiting for the buffer's index 4 more.
  Followers could put off indexing until a checkpoint.
- Every replica builds and merges its own runs. Shipping a leader's runs would save about 6 µs, and no merge.
