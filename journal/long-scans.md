# Long scans

In [the first whole run](whole-target.md), a base and an export each read about 100,000 keys a second from a record group, with every machine nearly idle.

## The limit

A page has 2,048 rows, and its cursor comes with the page before. So it was logged, read, sent, decoded and spelled, and only then was the next asked for.
On one machine a key cost 1.4 µs to read and 1.1 in the worker, but took 4.9. With round trips of 2 ms it took 9. A profile had no function of ours over 10%.

A group reads one page at a time, so the roofline is about 700,000 keys a second for each, and 900,000 for each worker.

| Considered | Why not |
|---|---|
| Larger pages | Reading, sending and spelling still take turns, and a page holds up the worker's sockets for longer |
| The store reads ahead | A page that was read before it was asked for is not linearizable |
| A cursor that holds several places | A base saves its cursor, and the previous release would take such a one for the end |

## Ranges of slots

Our store's cursor is a place, so a worker can make one for any slot, and the store did not change. A shard whose first page is filled by one slot is cut into up to eight ranges.
Each reads at most one page too many, and drops what is not its own. PostgreSQL scans in the order of names, and is not split.

- **An export** has 16 pages on their way at most, as before. A worker with over 100 requests a second reads one page of a shard at a time, as before.
- **A base** reads ranges side by side only while nothing commits. It still saves one cursor, so a worker that takes over repeats the later ranges.

One share of 2 million keys, on a busy machine with no TLS and no delay, in three alternate runs:

| Keys a second | | | |
|---|---|---|---|
| Before | 235,000 | 272,000 | 243,000 |
| After | 379,000 | 495,000 | 593,000 |

That is near the roofline, which no longer depends on the round trip. It has not been run on many machines.
