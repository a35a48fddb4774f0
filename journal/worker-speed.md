# A worker's CPU and memory

On a quiet 32-core AMD machine at 120,000 settles a second, workers spent about 95 µs a settle: 40 on the engine's thread, 33 in executors and 22 at intake. We also wanted a cached key to cost at most 150 bytes beyond its name and value, a faster import, and 50,000 settles a second over plain HTTP. Memory and the import got better. CPU did not, until [a second attempt](worker-threads.md).

Every figure below is from a shared 32-core Intel machine, at a load average of 40 to 115.

## What a cached key costs

A throwaway test filled a `Cache` with 8 million keys, whose names and values varied from about 10 to 50 bytes, and read the process's resident memory at 2, 3, 4.3, 6 and 8 million. The allocator was mimalloc, as in a worker. One run each, in bytes a key beyond its name and value:

| Cache | Resident | At its peak | Longest insert |
|---|---|---|---|
| One slab that doubles, and the standard `Arc` | 162-168 | 262 | 876 ms |
| `triomphe::Arc`, and pages of 2^14 entries | 154-160 | 160 | 12 ms |
| The same, without transparent huge pages | 144-148 | 148 | 4 ms |
| Pages of 2^16 entries | 151-156 | 157 | 7 ms |
| The same, with 2,048 parts to the index | 151-156 | 156 | 6 ms |
| Pages of 2^19 entries, the first of which grows by copying | 145-150 | 150 | 68 ms |
| **Each page twice the size of the last** | **147-155** | **155** | 36 ms |

The cache used to count 145, so it passed its bound by a seventh, and by far more while the slab was being copied. That copy was the worse fault, since the engine's thread also renews the tenure. Now no entry ever moves. Pages of 2^19 are a little smaller, but still copy 27 MB once. The last column includes waits for a core.

The entry is 104 bytes, the index 6 to 12, and the rest is two counts of 8 and the allocator's rounding. The cache now counts that rounding, and 124 for the entry and index, which comes to about 155 for these keys. So the aim of 150 is met only while the index is well filled. Another 8 bytes would mean narrowing `journaled_at`, which rule 8 rests on, and we left it.

**Later, short names and values moved into the entry**: names of up to 29 bytes, and values of up to 22. They need no allocation and no atomic count. The entry grew to 128 bytes, so long ones pay for it. The same test, without huge pages:

| Names and values | Resident | Counted |
|---|---|---|
| 23 and 16 bytes, like a wallet's | 96-106 | 109 |
| 10 to 50 bytes each | 141-146 | 152 |
| All too long to fit | 168-172 | 179 |

It saved a worker little CPU. Side by side on an 8-core virtual machine, a settle cost 84.9, 87.4, 85.9 and 86.8 µs, against 85.2, 89.2, 88.1 and 88.5.

`--cache-mib` bounds the keys that are held or shared. Requests, the journal and the sandboxes have bounds of their own, on top of it.

## What bounded an import

A client stays with one worker, so all of an import went through one engine's thread, with eight batches in flight. Its lanes are now spread over the workers that it is given, with eight for each. Every batch is still a transaction that takes its keys' leases.

1.5 million keys into four workers and three store nodes, alternately:

| | Seconds | CPU seconds in the busiest worker | In each store node |
|---|---|---|---|
| One worker, 8 lanes | 5.1, 6.6, 6.7 | 3.7-4.3 | 6.2-8.5 |
| **Four workers, 32 lanes** | **3.8, 3.3, 2.8** | 1.2-1.4 | 5.3-7.0 |

What is left is the store, at about 4 µs a key on each replica, and then the importing process, at about 1 µs a key, which reads on one thread. To pass that, split the file and run several imports. Nothing near a billion keys was run.

## CPU: what failed

Runs in turn were useless: one binary gave 109 to 140 µs a commit. So the variants ran *side by side*, each on its own cluster of one worker and one store node, at 10,000 settles a second for 10 s, and suffered the same neighbours. That resolves about 3%. Compare only within a table.

**Restoring only what changed.** Copying the sandbox's hot pages back is a tenth of a worker's CPU here, and a fifth on the AMD machine. To know that a line is unchanged one must read it and its original, and the reading seems to be the cost.

| Rollback | µs a commit, three runs |
|---|---|
| **Copy each hot page** | 123, 124, 124 |
| Compare 128 bytes at a time with AVX2, and copy those that differ | 124, 123, 122 |
| The same with `memcmp`, 512 bytes at a time | 123, 123, 125 |

On an AMD machine, comparing 256 bytes at a time with AVX-512 lost too: 12.7 and 12.9 µs for a settle alone, against 12.2 and 11.8. Rolling back once for a whole batch of `keys` calls would avoid nearly half of the copying, but one request's arguments could then be seen by the next, so it was not built. Instead, `keys` is now [seldom called](function-runtime.md#not-calling-keys).

**Another allocator.** Values are made on one thread and freed on another, and mimalloc's slow path shows in the profile. These are µs of user time, over all of the worker's threads:

| Build | Three runs |
|---|---|
| mimalloc 3, before the changes to the cache | 73.3, 67.7, 74.4 |
| **mimalloc 3** | 70.9, 68.8, 73.0 |
| mimalloc 2 | 72.2, 69.1, 75.9 |
| jemalloc | 76.3, 66.7, 75.2 |

**The compiler.** Thin LTO gained too little to pay for linking every test with it. Incremental compilation costs 3 to 5%, so measure without it.

| Build | µs a commit, three runs |
|---|---|
| Incremental | 92.8, 96.6, 106 |
| **`--release` as it is** | 89.5, 93.9, 101 |
| Thin LTO | 90.4, 93.6, 99.1 |

**Not built.** We guessed that `schedule` was dear because it searches the queue on every poll. Here the search was 0.3% of a worker, and `dispatch`, which touches each key and value, 1.2%. The allocator's two dearest functions were 1.7% on the engine's thread, which leaves little for recycling `Activity` boxes to win. `Key::is` was 0.5%.

## Plain HTTP

Side by side, a commit cost 132, 125 and 124 µs over HTTP, and 103, 94 and 98 batched. The HTTP worker was an incremental build, so a few of those 30 µs are the compiler's. Nearly all the rest is on the threads that read requests, and in the kernel. No function of hyper or axum had over about 0.5% of those threads.

Offered 50,000 a second for 5 s, six workers committed 40,123 a second at 106 µs each, with p99 at 1.6 s and a load average near 50. So 50,000 should take 5 to 6 cores of workers, but this machine did not show it.
