# The archive: any second, with no pause

**The problem.** A backup was a snapshot that somebody had to ask for. A bad deploy at 10:30 cost everything since the night before,
and a warehouse could be fed only by exporting every key again. Workers commit to journals of their own, and nothing orders two of them.

## Times

A [snapshot's epoch](consistent-cut.md) already travels with each lease, but an epoch each second would have had the store keep a before-image for each write.
So the order is in a field that a record already has: with the archive on, its **version is a logical time**, a half-second tick of the store's clock and 22 bits of count.
A commit takes a time above all that it read or replaced. With the archive off versions stay small, and a row is no larger than it was.

A **cut** is all the times up to a tick's end. It is whole once each tenure that could have committed in that tick has uploaded its *segment*, or a later one.
A worker closes a tick when no run that began in it is left and its entries are durable. It waits for no other worker.

[The model](../tools/model/src/cuts) has 14 rules, and breaks without any one. Three were not obvious:

- A key with no value has no row, and so no version. It is granted at the latest time that its group has seen, or a key made again could come before its delete.
- A read lease moves the reader's clock, though it writes nothing to that key.
- No clock may be more than a tick ahead of the store's. Otherwise the store could not name a first cut that has all which a base may have seen.

A transaction that only *read* a key may come after the one that then overwrote it. Every cut is still a state that some serial order reaches.
Ordering those too would have made each read a write. The simulation's first check demanded it, and was wrong.

## What is uploaded

A journal's entry has only each key's last image, which is too little for a feed. So a few bytes of *transcript* follow it, which say where each transaction ends, and what it meant.
The engine's thread only hands the entry's bytes on. Another thread decodes them, and packs and compresses a segment. Whoever recovers a dead worker makes the same segments from the same bytes.

The journal therefore keeps entries until they are uploaded, and a slow archive would fill the store. Past a limit, a worker first tells the store that it is *exposed*, and then trims.
If it dies exposed, the timeline ends. So a gap is recorded before it can happen, and never has to be noticed.

A base is a plain scan. A snapshot would have made it a cut by itself, but holds before-images for as long as a scan of every key takes.

## Restoring

The old restore ran each key through the engine, in stages that each had a way to be late. Now the cluster is closed, and any worker sends ordinary write-backs under one token,
while the low-water mark stands still. A later write has a higher version, so batches may come in any order, or twice. Ending the load raises the mark, and a late batch makes nothing.

Queues are not copied. Their keys are named after workers and store groups, which the new cluster does not share, so their events are laid out afresh.

## What the tests found

The simulation replays every cut, and compares the feed with it. It found that a run which aborted after a counter's `add` left that delta in the feed.
One planted bug, a gap that was not recorded, got past it: random faults hardly ever killed a worker between a trim and its upload. Now it does so on purpose.

Only an overloaded benchmark found that a worker crashed if an upload fell due while a stand-in took the engine's turns.

## An independent check

A secured cluster ran transfers with counters, collections, deadlines, events and timers. Its archive's folder was taken away for 12 s, and later every node was killed.
No commit failed or took over 0.2 s. Every cut balanced, and a restore to a chosen second equalled an export plus the feed, with each event and timer once. The latest cut lacked 0.5 s.
A restore aimed at that cluster under load was refused, and failed no request. Each of six kinds of object was damaged, removed and swapped for another archive's: all 18 were refused.

One hole was found by reading. A restore that woke after another run had opened the cluster went on to set the backup's id window and deploy its code again. It now looks first.
That look and those two calls were not one step. So each is now a compare-and-set against a view in which the cluster was still closed.

## At 300 workers

- **One worker scanned each base**, four pages at a time. Now the view says that a base is wanted, each record shard falls to one worker by rendezvous hashing, and the oldest only joins their lists.
  Having every worker poll the archive for that was the other option: 300 requests a second for ever, for something that happens once a day.
- **A scan rests** 3 or 15 times as long as each read took, so it slows with the store and needs no rate to be set. At first it always did, and on machines 2 ms apart an idle cluster's base
  took 40,000 keys a second from each group. It now rests only if the latest cut has a commit. A load of reads alone is therefore not made way for.
- **A cut has 300 segments.** Fetched eight at a time from S3, they would take the feed longer than the half second that they cover. It now fetches 64, and makes the next cut while it sends the last.
- **Decoding is limited to half the cores**, by a semaphore. That hung the feed: cuts that it had fetched ahead, and was not polling, held every permit. No test had a reader 16 cuts behind, and a rehearsal of the benchmark did.
- **A restore encoded every batch on one task.** Each page or cut now becomes bytes on the thread that reads it. A cut is sorted by slot, which both finds each key's last write, and sends a batch to a few groups rather than to all.

With 60 workers and MinIO on one machine the worst lag was 0.94 s, and with a zone killed or silent at 5,000 settles a second it was 1.3 and 1.7 s.

A test failed by chance, by removing "the middle cut" of 7 to 13, which by name is 13. The check had a hole there too: nothing named the last cut. `archive stop` now does.
Naming it after every cut seemed too much, since some stores allow an object one write a second. [A head in two objects](archive-audits.md) now does.

A gap at each of PostgreSQL's failovers stays. Workers cannot tell one from a restore, and an archive that went on across a restore would have commits that the cluster lacks.

## Split values' totals, at 300 workers

[On many machines](whole-target.md) the archive fell behind for good. A cut needs its segments' *portions*, which were an object beside each segment that had any, so the oldest worker asked for 600 objects a second.

Reading several cuts ahead makes no fewer requests. Naming in the cut the tenures that have portions saves under half, since most have. So **portions now go to the store, in the report that names their segment**,
and the oldest worker's requests no longer grow with the cluster. They are about 100 bytes each. The store keeps 4 MiB of them, and beyond that notes only which segments have some, which are then read. Any over 16 KiB are still an object.
A cut and its portions come in one reply, which the previous release cannot ask for. Asked for apart, a slow writer could take "already written" for "has none".

One run of 40 s had 300 workers on one busy machine, 360 payments a second among them all, and MinIO behind a proxy that adds 30 ms. The lag's median was 1.8 s, its worst 4.3 s, and its last 0.9 s.
The server saw 368 writes a second, and only 20 reads, with the audits' among them. It has not been run again on many machines.

## Measurements

One run each, on a shared and busy 32-core machine, with 2 workers, 3 store nodes, 4.2 million accounts, no TLS, and the archive in a folder:

| | Off | On |
|---|---|---|
| CPU for a settle at 40,000 a second, in the workers | 64 µs | 58 µs, of which 2.7 on the archive's threads |
| The same in the store | 105 µs | 100 µs |

So whatever else it costs is below that machine's noise.

[On an idle machine](runs-headlines.md#the-archives-cost) it is 4 to 5 µs in the workers at 100,000 a second, of which 3.2 are on the archive's threads, which decode each entry and encode it again.
That leaves 93% of the peak by the means of three runs, though the pairs gave 105, 82 and 95%. The p99 is 8% higher by the medians, and 12% by the means, so the goal of a tenth is neither clearly met nor missed.
Uploading entries as they are would save most of the 3.2 µs, and is untried. With one base scanned after another, the p99 was 11.2 ms, beside 11.1 with none.

The base took 6 s. With 600,000 settles after it, the archive had 135 MiB, and was restored into a cluster of the same size in 5.3 s.
In another run, one reader took the feed of 441,000 settles, or 258 MB, in 4.1 s.
