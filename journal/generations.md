# Generations

Two new rows come with each ride, an id and a receipt, and neither is written again. They shared a RocksDB with the accounts, so they were merged again as it grew,
scanned at each start for the Bloom filter, and rewritten twice to forget any id. Under load no id was ever given back, since a forced merge rests in proportion to its size.
[The design](../docs/internals/generations.md) keeps them in files that are merged once.

## Options

Only the chosen ones were built, so the others have reasons, or a prototype's figures for one replica at the merge depth of 20 billion keys.

| Question | Option | Verdict |
|---|---|---|
| Layout | One tiered RocksDB | 13.3 µs of merging for each settle, up from 7.7 at 2 billion. Leveled and BlobDB were worse. |
| | A column family for each generation | 4.6 µs at any size. But a checkpoint becomes three ingestions, indexes take a byte a key, and the simulation could not run it. |
| | **Files of our own, listed in a row of RocksDB** | One atomic write for each checkpoint, and the simulation runs the real code. RocksDB needs no zstd, since what stays there is read often. |
| Which keys | Learn prefixes | Names may be opaque. |
| | Move cold rows out later | Each would be merged in RocksDB first. It is kept as the sweep, for strays and for migration. |
| | **Every key, until its second write** | A free row changes only after a grant, and rule S8 makes that create a row. So the merge operator is unchanged. |
| Snapshots | A RocksDB checkpoint | A second protocol. Pieces of files ride in the stream of rows instead, and the mutable part still goes by rows. |

## Figures

All are single runs, on 32 cores that other work kept at a load of 40 to 250. Trust the bytes, the CPU less, and the waits least.

| One node, `cache-mib` 512, 3 million imported rides | |
|---|---|
| Bytes a ride: just after the import, 12 s later, and once idle lanes are sealed | 157, 129, 114. It was about 200. |
| Bits a key in the generations' filters, at the same moments | 19.5, 18.9, 18.4 |
| A restart: ready, CPU in 10 s, bytes written | 1.2 s, 2.1 s, 11 MB of 342 |

Three nodes, 841,000 accounts, 2 or 2.4 million old rides, and 40,000 settles a second for 16 s straight after the import. µs a settle, over three replicas:

| | Before | First version | Filters alone decide | And no allocation in lookups |
|---|---|---|---|---|
| Merges, flushes and sweeps | 10.0, 9.9 | 21.1 | 19.6 | 10.7, 18.0 |
| Checkpoints | 11.1, 12.6 | 18.8 | 18.4 | 11.9, 12.5 |
| Threads that read for claims | 1.8, 2.5 | 9.8 | 12.4 | 8.6, 9.5 |
| p99, ms | 17, 18 | 586 | 61 | 1,270, 5,407 |

So at this size it is a loss. Every lane of users' keys was sealed within those 16 s, which overstates merges: a row costs about 1.2 µs, or 7 µs a settle.
The waits are not explained. Two merges on each node were always runnable, at the priority of checkpoints. Merges now give way to those, and take turns, and that was not measured.

## What went wrong

- An import puts accounts in generations too. Intake and sweeps decompressed a block to confirm each hit of a filter, and a sweep did that for up to 256,000 rows while checkpoints waited.
- A lookup made six allocations of varying sizes, on any of a hundred threads. Getting fresh pages was the largest item in their profile.
- An account's first read is still dearer than in RocksDB, and more claims wake a thread for it.

## Listings, and the log that is kept for a snapshot

A page is now read after its entry is applied, from a copy of the few changes in the buffer that it can reach. Its own connection's later answers still wait for it.
A leader gives up a snapshot once the log since is twice its table and four times what it usually keeps.

A move on busy disks was tried again. The leader scaled its limits by its own syncs, and held its clients back while a newcomer gained no ground.
The simulation's move still had not ended after 300 s, so that was taken out.

## Not measured

Cost at 10 and 30 times the old rides, expiry, restarts, filling and listings were left for [later](generations-at-size.md).

## An independent check

- Seed 0 of the simulation ran another way 6 times in 100. Elections' nonces and boots' salts were not seeded, so sizes differed by a byte, and a checkpoint of the meta group moved. Seeded, all 100 runs were the same.
- A restore writes with no grant, so S8 does not cover it. A batch that came after an abandoned one changed a row in RocksDB, but not in a generation. Intake now takes it. That costs a filter's probe for each release below the low-water mark, which was not measured.
- A saved table, with each kind of file, is now among the golden bytes.
- `verify` kept every promise with `cache-mib` 64: 16 crashes and disk faults, one of them a damaged generation, and 640,000 commits. So it did with 24, through crashes amid a split and a move.
  Neither run is known to have sent a snapshot. A run with `upgrade` was cut short before its verdict, since that fault took three minutes on a busy machine.

## On an idle machine

Three alternate runs of 25 s, secured, at 100,000 a second, just after loading 4.2 million accounts and 2.4 million old rides, with `cache-mib` 1,024.
The later commit has all the work on the data paths too, so this shows only that generations did not harm the tail.

| | p99 ms | Worst second's | The store's µs a settle |
|---|---|---|---|
| `b160eb71` | 14.0 to 15.4 | 18 to 138 | 114 to 117 |
| `c5871eb1` | 10.4 to 11.3 | 13.0 to 13.5 | 92 to 95 |

With no old rides and the benchmark's own, larger cache, the store took 65 to 67 µs at `6a0e14a2`. We have not separated the two causes, so flat cost is not shown.
