# From 100,000 a second towards 200,000

[The fast path](fast-path.md) stopped at about half its goal, with a flat profile and a list of guesses. This is what we then measured, in the order that
we found it. [The store's share](store-cpu.md) was worked on beside it. [The results](runs-one-machine.md) have the runs that follow the rules.

Figures are **single runs** of 4 to 30 s on one 32-core Intel virtual machine, with six workers, three synced replicas and the generator on it. Books were not read.
Two runs of one program differ by a third at p99, so only large differences mean anything. CPU is µs a settle.

## The machine

Two small programs explained more than any profile had.

- **A miss past a core's own cache takes 200 ns** at 16 MB of data, and 320 at 256 MB. There is hardly a third level to speak of.
- **Waking a thread costs the waker 15 to 25 µs.** The engine's thread woke seven others in each turn.

And every thread gets slower once more than about 20 cores are busy. So the machine's real size is smaller than it looks, and where threads run matters.

## The engine's thread was the limit

We stamped each request at eight points. At 170,000 a second a settle spent 2.3 ms in its append, and 2.2 in six waits for the engine's next turn, which took 0.8 ms.
That thread was 86% busy, at 29.5 µs a settle: 9 in the kernel, 4 in the store's client, and 16 in the engine itself.

| Tried on 4.2 million accounts | The thread's µs | |
|---|---|---|
| Keys of up to 53 bytes in place, an index with no tombstones, and prefetching each batch's lines | 20.5 to about 19, outside the kernel | Kept. Later, in overload on another machine, it committed 135, 130 and 161 thousand a second against 118, 152 and 126, which shows nothing. **Its gain is the least sure of those kept.** |
| Whole-program optimisation | 5% less | No: the build takes over ten minutes |
| Huge pages too | 8% less again | No: p99 was 745 ms |
| Intake and the claims' threads nap for 250 µs, so that nobody has to wake them | 1 less | No: p99 16 against 14 |
| Larger write-backs, and naps for the records' threads too | | No: it collapsed |

None of those closes a gap of a third. Two fifths of the thread was not the engine at all, so **the engine now leaves instead of the clients**. Until then, a
busy worker moved clients' connections to an intake thread, and kept the store's and its peers' beside the engine. Now one thread keeps every socket, with the
encoding and compression, and the engine, which does no I/O, moves to its own. There are as many threads as before, and each is about 65% busy. Clients' connections move to a further thread only when they
are much work, as plain HTTP is.

| At 190,000 a second | p50 ms | p99 ms | Workers' CPU | Busiest thread |
|---|---|---|---|---|
| The engine with the sockets, on cores of its own | 6.0 | 179 | 58 | 96% |
| The engine apart, threads anywhere | 6.5 | 12.1 | 64 | 71% |
| The same, both threads on cores of their own, and turns 100 µs apart rather than 300 | 4.5 | 9.3 | 65 | 74% |

## Cores

We had [tried pinning](fast-path.md#what-gave-nothing), and dropped it because processes would have to agree. But whoever starts them can deal the cores out.

| At 200,000 a second | p50 ms | p99 ms | Workers' CPU |
|---|---|---|---|
| Workers share 18 cores, and the rest 14 | 5.5 | 13.0 | 63 |
| Networks and engines share 12 | 5.1 | 10.8 | 64 |
| **Three cores for each worker** | 4.6 | 11.3 | 58 |
| The same, with turns 200 µs apart | 4.4 | 10.8 | **54** |

A worker's threads then find their caches warm, and an executor takes 16 µs rather than 20. It is also the simplest: one flag, `--cores`, for a whole process.
`cluster up` uses it only when its workers come to about half of a large machine, so small and crowded clusters run as before.

## With 42 million accounts

All of that held p99 near 10 ms on small data, and gave 76 ms at 170,000 on large. Each second's p99 was 7 to 11 ms, except for two seconds in every six.

**Checkpoints had fallen into step.** Each replica starts out of phase, but an import brings them together. Six ran at once, and took the cores that claims
need. Now a node's replicas take turns, unless one is nearly full.

| At 170,000 a second, for 22 s | p50 ms | p99 ms |
|---|---|---|
| Before (30 s) | 5.9 | 76 |
| **Checkpoints take turns** | 4.8 | 14.3 |
| And in the idle class | 7.4 | 25 |
| And in the idle class, on any core | 6.1 | 618 |
| And with claims, journals and the generator on eight cores of their own | 6.8 | 47 |
| And with one claims thread for each node | 4.5 | 20 |
| **And with five cores for two workers, which leaves the rest 17** | 4.3 | **9.5** |

We were wrong to think that background work only needs a lower priority. A records thread holds the lock that claims read under, so squeezing it stalls them.

**Handoffs set the tail too**, since a settle that waits for one takes twice as long, and over 1% did. Most were of the second rider in a shared fare. That wallet
has the place in `keys` that a driver has in a ride with a promo, so it was kept as drivers are. A key's [role](placement.md) now includes how many members the arguments have, and a role
that turns out to wander has its kept keys swept out. Wallets' handoffs fell from about 1,300 a second to 500, though on twice the accounts.

## What is still wrong

**Near its peak, a cluster that falls behind may not catch up.** A store that starts with cold caches serves about 85,000 a second for 15 s. Offered 160,000 to 200,000 from then,
clusters served 118,000 to 172,000 for as long as we watched. Refusals bring retries, the generator's threads fill and send in bursts, and each burst is admitted and then dropped. We do not know how much of that is the
generator's doing. One part was ours: a worker that waited for the store ran little, so it seemed to have room, and was given others' hot keys. A worker with a queue now takes none. The benchmark's warm-up now raises the load gradually, which
keeps this out of its figures and does not cure it. ([It no longer shows](bugs/new-cold-start-near-the-peak.md).)

Next, we would try:

1. **Claims that never wait for the records' threads.** Their p99 is 3 to 5 ms against a median of 0.7.
2. **Step E**, and one encoding of each after-image for both the journal and the write-back. By the profile they are about 4 and 2 µs.
3. **Cheaper checkpoints.** They take about 11 µs over three replicas, a fifth of it compression.

Over a full minute the figures are worse than over 22 s: 150,000 a second gave a p99 of 10.4 ms, and 140,000 gave 10.7, 8.9 and 8.6, for about 130 µs.
