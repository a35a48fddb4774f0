# Making the store fast

At 60,000 settles a second the store took about 285 µs of CPU for each, over its three replicas, and the aim was 40. **It is not there yet.** This is what was done, and what is left.

Two machines were used, both virtual and otherwise idle. The *large* one has 32 cores, and ran `bench steady --rate 60000 --scale 0.05` for 12 s with 8 workers. The *small* one has 8, and ran `--rate 10000 --scale 0.005` for 5 to 8 s with 2 workers. Runs this short see little compaction.

## Where the time went

On the small machine, two functions that search RocksDB's skiplist took 14% of all eight cores. Every replica read a row before each claim and each write-back, and inserted after it: 13 random walks a settle, three times over. The rest was flat: threads waking each other, and Raft's cost for each entry.

## The design

- **A buffer.** Entries are applied to a hash table. A checkpoint writes it as one sorted run, so a claim and its write-back make one row.
- **Write-backs read nothing.** A fact is *offered*, and RocksDB's merge operator keeps the newer stamp whenever the row is next read or compacted. Removals and ids are still read, since they also change the shard's token floor.
- **Only the leader reads.** It looks up a proposal's rows first, and they travel in the entry. Replicating effects instead would have needed the leader to run ahead of its log, and to undo that when deposed. Here every replica still runs the same rules, and a stale row is harmless: a replica uses it only if its buffer has every change since.
- **Two entries in flight for each group**, shared by all its clients.
- **No message only to say "committed".** The next entry or heartbeat says it.
- **Each group stays on one thread**, with its sockets, and applies there.
- **Log files are written ahead with zeros.** On the small machine, one run of 1,000 synced 4 KiB writes took 0.28 s appending and 0.15 s overwriting; on a loop device, 1.0 s and 0.33 s.

All of it together, on the large machine, three alternate runs each. "After" had three record groups, and lacked the two changes that end the next section.

| | Store CPU, µs a settle | p50 ms | p99 ms | Import of 2.1 million, s |
|---|---|---|---|---|
| Before | 289, 281, 287 | 220, 191, 129 | 954, 422, 332 | 6.5, 6.6, 6.2 |
| After | 167, 157, 164 | 26, 29, 24 | 49, 61, 49 | 4.4, 4.3, 4.2 |

The workers' CPU rose from 125 to 157 µs, probably because a faster store gives them smaller batches.

## Trials

The commit "store: trials of ingestion, compaction styles and batching, behind switches" has them all. These are **single** runs on the large machine, each one change from "after", so small differences mean nothing.

| Change | Store CPU µs | p50 ms | p99 ms | Kept |
|---|---|---|---|---|
| Six record groups | 169 | 20 | 49 | Yes, as before. On the small machine three were a little better (p50 8.3 to 9.7 against 9.9 to 13.5). |
| One entry in flight | 148 | 36 | 69 | No |
| No LZ4 in the log | 154 | 26 | 96 | No: the disk took 454 MB/s instead of 265 |
| Universal compaction | 153 | 42 | 90 | No |
| Write-back every 10 ms | 149 | 51 | 98 | No |
| No huge pages | 170 | 30 | 58 | No |

Thin LTO, three alternate runs on the small machine: 275, 261 and 269 µs against 263, 276 and 264. It is off.

Ingesting a run as a file, rather than passing it through a memtable, made an import of 3 million keys straight into the store cost 11.5, 11.7 and 10.8 µs a key instead of 14.0, 13.6 and 12.9, on the small machine.

On the large machine the threads that read and write tables took 2.7 cores, with three record groups, and wherever a trial added to a lookup's wait, p50 rose. We suspect two causes, and changed both. RocksDB drops an ingested file from the page cache, so it is now read back. And a key that is fought over gathers an offer in every run, all read by each failed claim, so that claim now puts the row in the buffer. **Neither has been measured on the large machine.**

## What we got wrong

- We expected one cost to dominate once the skiplists were gone. None does. On the small machine the Raft threads spend 26% in the kernel, 38% in openraft, tokio and futures, and 17% in our code.
- The first buffer doubled its vector and its hash table as it grew, and in one run p99 at 10,000 a second went from 37 ms to 96. The profile pointed at first touches of fresh memory. It now reserves its bytes once, and has 32 small tables.
- Faster writes made the snapshot test fail. Checkpoints were queued behind RocksDB's one flush thread, and Raft drops a request to checkpoint or purge that comes while one is under way. Those requests are now repeated until they are met.

## Left open

[Pacing](pacing.md) takes up the first two, and has since chosen universal compaction.

- A scan or a listing writes the buffer out first, and its group waits for that.
- A leader looks up one proposal at a time, on up to eight threads. With data far larger than memory, that bounds a group's cold claims. It has not been measured there.
- Raft's cost for each round is the largest part left. One connection for all the groups between two nodes would share its system calls.
