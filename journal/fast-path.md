# The fast path, step by step

[Soft claims](soft-claims.md) has the problem and the prototypes. This is what each step then gave, what we tried that gave nothing,
and where the time still goes. [The results](runs-one-machine.md) have the runs that follow the rules. Those here are single runs
of 8 to 30 s on a quiet 32-core virtual machine, with the generator and three synced replicas on it. CPU is µs a settle, as workers + store.

## The steps

| Commit | Step | Offered | p50 ms | p99 ms | CPU | What then limited it |
|---|---|---|---|---|---|---|
| `eb77ac0` | Before | 15,000 | 3.8 | 7.8 to 9.8 | 300 + 700 | An entry for every batch of claims |
| `58db27c` | Soft claims; write-backs that read nothing and share entries | 60,000 | 6.5 | 13.8 | 162 + 173 | |
| | | 100,000 | 14.1 | 65.5 | 108 + 123 | RocksDB reads on the claims' threads, 44 µs. It saturated at 107,000. |
| `1a3c9ca` | [A log for journals](journal-path.md), [the row cache](row-cache.md), the new engine, [a cheaper call](call-cost.md) | 15,000 | 2.5 | 4.5 | 254 + 257 | |
| | | 100,000 | 6.7 | 17.9 | 101 + 92 | |
| | | 150,000 | 11.6 | 83.5 | 78 + 67 | The worker with the hottest city. It saturated at 170,000. |
| Later, at scale 0.5 | Claims wait for a slice of an entry; six workers, not eight | 120,000 | 6.3 | 12.5 | 78 + 66 | The append |
| | The same, with link-time optimisation and a wider window | 200,000 | 11.6 | 170 | 59 + 45 | Engine threads 90% busy |

The four steps of `1a3c9ca` were built side by side, so only their own entries tell them apart. On the same kind of machine, that day, the
skeleton held 300,000 at p99 5 ms for 75 µs, in two runs of three.

## Where a settle's time goes

We timed each call in the workers. At 120,000 a second, in ms:

| | p50 | p99 | The skeleton, at 300,000 |
|---|---|---|---|
| A claim | 0.55 | 2.5 | 0.33 and 0.9 |
| An append | 2.6 | 5.7 | 1.0 and 2.8 |
| A turn of the engine's thread | 0.27 | 0.9 | 0.31 and 0.75 |
| From reading a request to answering it | 5.5 | 10.8 | |

The rest is waiting between stages. A request passes from an intake thread to the engine, to an executor and back, and waits at each for
the next turn, and then for its share of an append. The skeleton does all of that on one thread, in one turn.

**Claims were waiting for entries.** Their p99 was 5 to 9 ms while their threads were a third busy. Applying an entry took the write lock once for each
write-back, so a claim that met it slept, and woke to find it taken again. A write-back is now applied 32 facts at a time, under a lock that spins briefly
and lets readers go first. At 150,000 a second, a claim's p99 fell from 8.7 ms to 3 or 4, for 2 µs more CPU.

**Fewer workers are cheaper**, since the hottest city then fits in one worker's share of the entry load, and each call to the store carries more. At
130,000 a second, 5, 8 and 14 workers took 121, 144 and 155 µs. Four could not carry 150,000.

## What gave nothing

Each is one run, against a p99 of 12.3 to 12.7 ms at 120,000 a second unless it says otherwise.

| Tried | p99 ms | |
|---|---|---|
| Real-time priority for the journals' threads; with the claims' too; for every thread on the path | 61; 68; 15 | Worse. We had guessed that it was how the skeleton did so well. |
| The store in memory, with no disk at all | 10.4 | So the disk is only 0.8 ms of an append. |
| A core of its own for each engine thread and each journal thread | 10.5 | A real gain, but processes on one machine would have to agree on their cores. Not kept. |
| Turns every 100 µs, entries every 300 µs, and more appends in flight | 15.2 | p50 fell by 1.2 ms, and the hottest worker filled up. |
| Never giving freed memory back | 12.4 without it | Not kept, nor is touching the heap beforehand. |
| Huge pages for every heap | | No clear change in CPU, and the comparison was disturbed by the host. |
| Reno instead of BBR between nodes | 26 against 23, at 130,000 | We had guessed that BBR's pacing held appends back. |
| Three journal groups instead of one | 28 against 16 to 26, at 130,000 | 5 µs dearer |
| Larger log files; write-backs every 8 or 50 ms; entries every 250 or 900 µs | | Nothing outside the noise, at 150,000 |
| Thin link-time optimisation | 16 against 23, at 130,000 | 4% less CPU. Not kept: every test program would pay for it, or RocksDB be built twice. |

## What we would try next

This list was written at `7b71efe`. [What came of it](network-thread.md) is in a later entry.

The goal was 200,000 within 10 ms, and we have under half of that. The profile is flat, and bound by memory: the engine's logic takes 6 µs a settle
alone, and about 20 in a cluster, where each stage finds its data in another core's cache. A wake-up waits about 65 µs for a core even with ten idle.

1. **Fewer hops in an append.** It crosses the leader's Raft thread three times, and a follower's twice, besides two log threads. With no disk it still takes
   1.8 ms. A journal thread that does its own writes, or several groups with a thread each, would take out half of the wake-ups.
2. **One thread for each worker, and more workers**, as the skeleton has. [That saves 30% of a worker's CPU](one-thread.md), but on plain `get` and `put` the hottest
   city does not fit on one thread, so it needs a placement that gives that city a worker to itself.
3. **Step E**, a path of their own for ids and receipts. They now share the cheap path of all uncontended keys, which still makes and drops a cache entry for each.
4. **Step G**, record work done once. Followers still decode and index every fact: 19 µs a settle, before checkpoints and merges.
5. **Filters on followers.** A new leader starts with no row cache and no filter, so a failover under load is slow for longer than its grace period.
