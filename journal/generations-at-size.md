# Generations at size

[Generations](generations.md) were built, and measured only on a few million keys. [The results](runs-large-tables.md) have 125 million on a node. This is what had to change.

## Loading billions of keys

| µs of CPU for a key, on busy hyperthreads | Generator | Workers | Three replicas |
|---|---|---|---|
| Imports, at `cab0d3a5` | | 5.9 | 19.5 |
| Imports, with generations | 2.3 | 5.0 | 13.1 |
| **As a restore** | 1.8 | 2.1 | 7.8 |

A replica's profile was flat, with no function over 5%. So the benchmark leaves out the claims and the journals instead.
`import` itself spent 1.3 µs a line on one thread, and now parses on four. It was timed on an idle machine only afterwards.

A long import on slow machines left 79 million of 189 million new keys in RocksDB. When write-backs lag, grants are persisted, and the low-water mark passes them.
The release then may not create a row, so the buffer made an operand of the two, and intake takes only whole rows. It now makes a row. That cause was found by reading, and the import was not repeated.

## Receipts took the accounts' room

A leader cached every new row until three quarters of its room was used, and loaded its first stock in the order of names. Old receipts won both, so every wallet's first claim read a generation.
Rows over 128 bytes now get a quarter of the room unasked, and an eighth of a first stock. Blocks are offered smallest first, which the index knows without reading any.
This was in place for the results, and its own gain was not measured.

Thirty times the rides still cost half as much again. There the filters and indexes take 206 MB of the row cache's 355 MiB, and counted against those three quarters.
They no longer do. That is only a guess at the cause, and it has not been measured since.

## Listings starved payments

With 64 clients asking for first pages, at 100,000 settles a second on an idle machine, the median wait was 1.4 to 6.5 s and over 1% were never answered.

- A page shared its worker's session with write-backs, and a session is answered in order. Listings now have their own.
- A page looks through the whole buffer under the lock that claims need, and took that lock again at once. It now rests between slots while the group is being written.
- Each first page wrote back every journal. Those that wait together at a worker now share that, with a rest between rounds.

On a busy machine at 40,000 a second, such a flood took p99 from 30 ms to 2,032. With the session and a rest between pages, it was 166 and 293, against 25 and 91 with no flood.

Reading pages at a low priority was tried, and taken out. The runs that followed a flood stalled for 6 s, presumably since a page that is read a second time holds off checkpoints.

**It is not wholly mended.** With every change, at a load of 70 on 32 cores, one flood gave a p99 of 148 ms against 50, but another left 3% of requests unanswered.
The cause was not found, and that second reading is the first suspect. The flood has not been repeated on an idle machine.

## Filling a node

Each of six groups had a write of 1 MiB at the disk, and p99 rose two to six times. A node now has one in all. All three nodes shared the disk, which overstates the harm.

## Not mended

- **Memory passes `cache-mib` in a bulk load.** Sealing takes about 26 bytes a row, for two generations at once, and no budget pays for that. It explains about half of the excess.
- **[A move on busy disks](bugs/new-move-never-ends-on-busy-disks.md).** By the times in that entry, the simulation's newcomer writes some 700 entries at 700 ms each, since no log has been purged yet.
  Holding clients back cannot shorten what is already logged. A next attempt should send a snapshot, which needs the log purged before the learner is added.

## Planted bugs

All seven in `table/generations` were caught. The new test of a split catches two of them too.
