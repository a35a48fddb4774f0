# The store

## The problem

Workers need appends that a majority has synced, in about a millisecond; conditional
writes on billions of keys; and a new leader in well under a second. We did not want
to write consensus or a storage engine to get them.

## What to build on

These figures come from earlier prototypes, on one shared 32-core machine with one
virtual disk. Other jobs were running and repeats differed by two or three times, so
the ratios mean more than the figures.

| Candidate | 4 KiB append, p50 ms | Conditional writes/s | Why not |
|---|---|---|---|
| etcd 3.7 | 1.5-1.8 | 30-40k | No shards, and about 8 GiB at most |
| NATS JetStream, sync always | 2.5-3.1 | 51-64k | 5-10 s failover |
| Dragonboat + Pebble | 1.6-2.7 | 144-194k | No release since 2023 |
| etcd's raft + Pebble | 1.1-1.3 | 176-211k | Sound, but Pebble costs twice RocksDB's CPU |
| **openraft + raft-engine** (on a quieter disk) | **0.6-0.9** | not measured | Chosen |

TiKV, FoundationDB and Oxia could not be obtained, and were not measured. Reading and
then writing a record cost 16-17 µs of CPU in Pebble, 9-12 in fjall and 8.4-9 in
RocksDB. fjall stalled for up to 1.1 s where RocksDB stalled for 0.07.

## The shape

These were chosen by argument. No alternative was built unless it says so.

- **Reads go through the log.** ReadIndex took 0.24 ms in a prototype, against 0.6-0.9
  for an append. But a claim must be logged anyway, and pure reads are off a workflow's
  usual path. One path means that a deposed leader has no way to answer.
- **One connection for each group and purpose.** Multiplexing would save sockets. This
  way the kernel gives each stream its own backpressure, heartbeats wait behind nothing,
  and a connection names one life of its peer, which [the start-up rule](start-up-rule.md) uses.
- **Requests stay encoded until they are applied**, so the threads that run Raft only
  copy bytes. Whatever arrives together on a connection shares one entry.
- **One thread syncs for all groups**, and RocksDB has no log of its own. A table holds
  its applied position in the same write as the records.
- **Every group has a table**, even those that live in memory. So there is one kind of
  snapshot: a cursor, streamed in 1 MiB chunks into a new table. The log after a snapshot
  is kept while that is being sent, or a long transfer would be obsolete when it ended. At
  first the whole log was kept, so a receiver that always failed made its leader's grow for ever.
  So did a replica that answered in time but took entries more slowly than they came: openraft
  purges nothing while it streams old entries. Such a stream is now broken once it has lost as
  much ground as the log retains. Waiting for its lag to double kept 750 entries where 64 were meant.
- **A client calls on every replica, and the one that wins answers.** There are no
  redirects and no polling delay, and nobody passes an address around.
- **A node has one way to stop.** A full disk, a damaged file and a crash all drop
  everything in memory and reopen the folder.

## Failover

Heartbeats go every 50 ms, and an election starts after 400 to 500 ms of silence, with
a pre-vote. A prototype failed over in 0.24-0.31 s with shorter timeouts. We took the
slack, since a needless election costs as much as a needed one. In simulation (60 seeds,
0-2 ms links, 2-8 ms syncs), the longest gap between a client's replies was:

| The leader | Least, ms | Median | Most |
|---|---|---|---|
| is killed | 447 | 481 | 528 |
| goes silent | 448 | 483 | 527 |

## What went wrong

**Slow disks never finished an election.** An election takes four syncs in a row, and
openraft's timeouts are fixed, so each election cut the last one short. Now a replica
refuses pre-votes for four times as long as its last vote took to save. In simulation,
with one seed, for 20 s after the leader was killed:

| Mean sync, ms | Before: first reply, s | Term reached | After: first reply, s | Term reached |
|---|---|---|---|---|
| 100 | 1.3 | 2 | 1.3 | 2 |
| 200 | 3.7 | 5 | 1.9 | 2 |
| 300 | 16.9 | 18 | 4.1 | 3 |
| 500 | never | 15 | 4.2 | 2 |

**A fixed timeout on calls can keep a queue full.** At first every call failed after a
second. With the machine at a load average of 300, a benchmark had not drained two
minutes after its load stopped. The likely cause was retries joining the queue behind
their own first copies. Now a call fails when its leader has been *silent* for a second,
and a slow leader that has its quorum says so, for up to 15 s. Afterwards, with eight
workers and three store nodes pinned to two cores of a busy machine and 100,000 rides a
second offered for 3 s, the run drained and its books balanced, 86 s after it began. In
a longer run no group held an election in the 40 s that we watched. That run and
another were stopped, unfinished, after 100 and 200 s.

**We blamed the disk for slow tests.** They were as slow in memory. RocksDB gives a
process one thread for flushes, and it sleeps for a second after any flush fails, so
one table's trouble held up all the rest. It now has several.

## Since then, and not done

At first every replica read each record before it wrote it, and a store's nodes were fixed.
[Making the store fast](store-speed.md) and [changing its nodes](membership.md) tell how both
ended. [Groups can be added](moving-slots.md) too. A client that can reach a
follower but not the leader is not forwarded.
