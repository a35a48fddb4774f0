# A key's history

**The problem.** Support could not ask what had happened to one wallet. The feed had it, but finding one key meant reading every transaction: 16 s for 1.9 million.
The feed's lines had no time and no caller, and an abort left nothing under its keys.

## A transaction's time

| Option | Result |
|---|---|
| Store each run's `tx.now` | Not built. It is a worker's clock, and may be a whole timeout before the commit. Lines would not be in its order, and no state belongs to such a time. |
| **The date of its cut** | Chosen. It is only good to half a second. But it costs no byte, old archives have it, and `get --at` with a line's time gives what `restore --to` would. |

## Callers and aborts

A transaction's layout is fixed. A new kind of edit would make an earlier `restore` call the segment damaged. So each is a *note*: a put to a key of the ids' space, among the changes that only the feed reads.

The note has eight bytes of the token's hash, and a reader finds the name in the archive's own lists of tokens. The worker that runs a forwarded request may not have heard of a new token yet,
so writing the name there would have lost it for each token's first second. This way loses it only for a token that comes and goes between two cuts.

A wrong guess: that an abort could be listed under the keys that it put. The runtime hands puts to the engine only when a run commits, so an abort has just the keys that it read.

## The index

| Option | Result |
|---|---|
| Each worker notes its keys as it packs a segment | Not built. The hashes are at hand there, so it is the cheapest. But that thread is in the tail of settles, a day at 300 workers is 50,000 objects to look in, and a worker that dies leaves a hole that something else must fill anyway. |
| A filter beside each segment | Not built. It doubles the requests, and a reader still makes one for each. |
| **Read the log back, and write one object for some cuts of all workers** | Chosen. It touches no writer, and works for any old archive. |

A span's name says which cuts it has, and a reader searches the segments of any cut for which it has no whole span. So who makes spans, and when, cannot bear on an answer.
Cuts are dealt out in slices by rendezvous hashing, with nothing agreed between workers. A cut that has lost a segment is left out of every span, so its readers find the loss.

The indexer reads transactions' bytes by hand, on a thread in Linux's idle class. A span has 31 bits of each key's hash and its block's number, in buckets that are fetched and checked one by one.

There is one level. A history reads a little of each span, so a day at 400,000 a second would be 50,000 of them. Merging spans is the next step, and is not built.

## The value before

Storing it would have doubled the log. The first line's is looked up as a restore would find it: the key's last write, backwards through the index, and else the base.
A split value needs its escrows too, and an entry the pages from its root down. Later lines follow from the changes.

Indexing a base as the log is would have had one worker read every key again each day. But a store scans in the order of names, or of slots and then names.
So the scan notes each page's least and greatest key in both orders, and a lookup reads one page.

## Measurements

On an idle 32-core machine, with the archive in memory. [A made-up day](../crates/archive/examples/busy_day.rs) had two workers' segments in each of 180,000 cuts, and an empty base.

| Payments | Indexing them in one process | One wallet's day, five wallets | `get --at`, three | 100 lines of a hot key |
|---|---|---|---|---|
| 10 million | 42 s | 138 to 197 ms | 43 to 51 ms | 70 ms |
| 100 million | 58 s | 110 to 146 ms | 34 to 35 ms | 86 ms |

Both days have 720 spans, so they cost the same. The smaller was timed while the larger was being made. S3 has not been timed: there each span is two requests or three, 32 at once.

### Indexing is not free

At first every cut was indexed, on the guess that a thread in the idle class could not show. `bench steady --tls --archive --rate 200000`, 14 s each, alternately:

| | Before | With every cut indexed |
|---|---|---|
| The archive's threads, µs a settle | 4.6, 3.5, 3.5 | 4.7, 4.6 |
| The engine's thread, which writes the notes | 20.6, 20.0, 19.7 | 20.0, 20.1 |
| Workers in all | 45.0, 43.1, 42.7 | 44.4, 44.5, 42.3 |
| p99 in ms | 56.6, 19.7, 19.2 | 23.0, 22.9 |

The host was slow in the first run, and the last run's other figures were not kept. So indexing takes 1.1 µs, and seems to add 3 ms to p99 on a machine that is nearly full.
A cluster that reads no history should not pay that. So a cut of over 2 MiB is now indexed only once any history has been asked for, which an empty object records.
Lighter cuts always are, since the first history of most clusters should be fast, and they take under 3% of one core.
What remains on a busy cluster is the notes, and three small reads for each slice.

### Beside the last release

`bench steady --tls --archive --scale 0.1 --rate 200000 --warm-up 10 --seconds 60`, in the release profile, with no history asked for and no trial. The books balanced in each. In the order run:

| Program | Workers' µs a settle | The store's | Unanswered | Mean ms queued, and to commit | CPU seconds withheld, in about 110 s |
|---|---|---|---|---|---|
| `bb3b0a76` | 48.4 | 55.1 | 217,782 | 23, 33 | 161 |
| `0cdfd495` | 47.5 | 52.8 | 141,510 | 26, 26 | 164 |
| `bb3b0a76` | 45.7 | 48.9 | 580,193 | 38, 39 | 67 |
| `0cdfd495` | 44.5 | 52.2 | 4,528 | 14, 22 | 71 |
| `bb3b0a76` | 43.8 | 49.0 | 0 | 11, 26 | 23 |
| `0cdfd495` | 43.3 | 50.6 | 0 | 20, 27 | 14 |

The CPU is level, within what runs vary by. Neither program held the rate while the host withheld over half a core. The script cut off p50 and p99, so these runs do not say whether the tail is as short.
