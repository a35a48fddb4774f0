# One machine

A record of past runs. [The performance page](../docs/performance.md) has the latest of each kind.

Commit `f4e7619` on a 32-core AMD EPYC virtual machine, with six workers, three store nodes and the load generator all on it.
Settings are the defaults, and the protocol is the batched one unless we say otherwise. **No answer was wrong, and the books balanced whenever they were read.**

[A later, secured cluster](runs-secured.md) has its own figures for faults and overload.

| Goal | Measured | |
|---|---|---|
| 200,000 a second at p99 ≤ 10 ms, on 42 million accounts | 10.2 and 10.4 ms while the host was quiet, and 25 ms or far more while it was not. 185,000 gave 9.7. | **Just missed** |
| 100 µs of CPU each | 88 to 97 at that rate | Met |
| Two thirds of the prototype's rate | It held 300,000 at 4.7 ms, for 53 µs. We hold 62% of that within 10 ms, and its limit is higher. | **Missed** |
| On counters, 300,000 | Served, but at 72 ms. 240,000 gave 18.6. | **Missed** |
| 8 times the best peer, within 10 ms | Between 4.6 and 6.6 times pipelined PostgreSQL | **Missed** |
| With a fifth of rides on one promo, 5 times, or 10 on counters | Under 2.5 times. On counters, 200,000 were served, at 41 ms. | **Missed** |
| p99 ≤ 4 ms at 15,000 and at 60,000 | 2.5 and 3.4 ms | Met |
| At 500 a second, the store takes under half a core | 0.56 cores | **Missed** |
| Plain HTTP carries 100,000 at p99 ≤ 10 ms | 6.8 ms | Met |
| Ten minutes with 300 million old receipts | [Only 41 million fit the disk](store-memory.md#ten-minutes-on-large-tables). At 98,000 a second, p99 was 9 to 50 ms. | **Missed** |
| Stalled store nodes end no tenure | None | Met |
| Normal waits 1 s after a store leader is killed, or 1.5 s with a worker | 0.9 s, and 1.0 s | Met, but not in every run |
| A planned restart keeps each second's p99 under 50 ms | 81 ms, on a busy host | **Missed** |
| On PostgreSQL, no less throughput than the old design | 65,381 against 62,103, both overloaded, at `ddd1481` | Met |

Only the first table below follows [the rules](../docs/reference/benchmarks.md#how-it-is-measured) for length and size. **Every other row is one short run**, which does
not include compaction. Each run had a new seed and a new cluster. Waits are in ms, and CPU is in µs a settle, as workers + store.

At p50 and p99, fdatasync took 0.10 to 0.14 and 0.20 to 0.30 ms, and a round trip 0.14 to 0.19 and 0.21 to 0.85 ms. The machine shared its host, [which mattered more than any setting](noisy-hosts.md).
*Steal* is the seconds of CPU that the host took during a command, set-up included. One core for the whole of a long run would be 115.

![p99 against settles a second, for Leaseflow and PostgreSQL](runs-one-machine.svg)

## 42 million accounts

```sh
leaseflow bench steady --scale 1 --rate 200000
```

These are all the runs of 60 s that were made, in order, and the books balanced after each. The first two are of `896cf6b`, whose [merges all came at once](noisy-hosts.md#merges-came-together).

| | Offered | Done | Unanswered | p50 | p99 | p99.9 | Worst second's p99 | CPU | Steal | Seed |
|---|---|---|---|---|---|---|---|---|---|---|
| `896cf6b` | 200,000 | 193,060 | 7,697 | 3.81 | 8,356 | 9,765 | ∞ | 46 + 45 | 47 | 562013482 |
| The same, `--counters` | 300,000 | 299,191 | 0 | 7.23 | 72.2 | 123 | 173 | 35 + 38 | 2 | 2727865582 |
| `f4e7619` | 200,000 | 160,560 | 1,837,481 | 14.0 | ∞ | ∞ | ∞ | 51 + 46 | 516 | 2917417630 |
| | 200,000 | 199,766 | 8 | 14.6 | 233 | 2,920 | 3,470 | 46 + 42 | 371 | 3589622567 |
| | 200,000 | 199,678 | 0 | 8.26 | 25.0 | 52.2 | 81.9 | 48 + 42 | 251 | 2845203994 |
| | 200,000 | 199,886 | 0 | 3.95 | **10.2** | 47.6 | 160 | 49 + 43 | 5 | 766580804 |
| | 200,000 | 199,800 | 0 | 4.32 | **10.4** | 15.9 | 20.4 | 50 + 46 | 14 | 2535489301 |
| | 185,000 | 184,905 | 0 | 3.73 | **9.73** | 16.4 | 15.6 | 51 + 49 | 6 | 3580684503 |
| The same, `--counters` | 240,000 | 239,675 | 0 | 4.70 | 18.6 | 210 | 934 | 43 + 40 | 5 | 3086101595 |

At 200,000 that is about 10,600 a second for each busy core. **Merges begin only in the last third of a run**, so a minute flatters the store, and 200,000 has not been held for longer.
The [prototype](soft-claims.md) ran for 30 s, between the first two rows.

## Rate against waits

On 4.2 million accounts, with the books unread. Steal was 4 or less.

```sh
leaseflow bench steady --scale 0.1 --seconds 10 --warm-up 3 --rate 60000 --answers-only
```

| | Offered | Seconds | p50 | p99 | p99.9 | CPU |
|---|---|---|---|---|---|---|
| `steady` | 500 | 10 | 1.06 | 1.85 | 2.91 | 404 + 1,141 |
| | 15,000 | 10 | 1.38 | 2.53 | 3.74 | 158 + 214 |
| | 60,000 | 10 | 1.89 | 3.41 | 4.67 | 74 + 89 |
| `--http` | 100,000 | 10 | 3.46 | 6.78 | 9.47 | 101 + 59 |
| `--global-promo 0.2` | 50,000 | 8 | 2.70 | 12.1 | 29.4 | 90 + 102 |
| The same with `--counters` | 200,000 | 8 | 4.29 | 40.7 | 72.7 | 49 + 39 |

## Beside PostgreSQL, and our earlier designs

Runs of 8 s on 4.2 million accounts, which flatters each of them beside the runs above. Each kept up with its rate. None of these rates is a searched limit.

```sh
leaseflow bench steady --systems postgres-pipelined --scale 0.1 --seconds 8 --warm-up 3 --rate 28000 --answers-only
```

| System | Offered | p50 | p99 | CPU | Steal |
|---|---|---|---|---|---|
| [Pipelined PostgreSQL](../docs/reference/benchmarks.md#against-postgresql-and-redis) | 20,000 | 1.98 | 3.36 | 388 | 0 |
| | **28,000** | 2.40 | 5.31 | 346 | 2 |
| | 40,000 | 7.87 | 25.2 | 262 | 37 |
| With `--global-promo 0.2` | **20,000** | 2.04 | 3.89 | 401 | 0 |
| | 32,000 | 3.46 | 84.5 | 313 | 14 |
| The design before [soft claims](soft-claims.md), `eb77ac0`, on four workers | **30,000** | 2.75 | 9.66 | 165 + 313 | 0 |
| [The baseline](baseline.md), `d4bd2ee`, on four workers and 0.8 million accounts | **8,000** | 3.68 | 7.46 | 517 + ? | 1 |

So 185,000 is about 6 times `eb77ac0`, and at most 23 times the baseline. Redis, with every write synced, did not reach 7,000 within 10 ms on a slower machine, and was not run here.

## Faults

At 100,000 a second on 10.5 million accounts, for 8 s, or 20 s for the stalls. Every request was answered, and the books were not read. *Normal* is twice the p99 before the fault.

```sh
leaseflow bench killed-leader --scale 0.25 --seconds 8 --warm-up 4 --rate 100000 --answers-only
```

| Scenario | Found | Worst second's p99 | Steal | Earlier that day |
|---|---|---|---|---|
| `killed-leader` | p99 within 26 ms again after 0.9 s | 483 | 19 | 0.6 to 1.9 s, in four runs |
| `killed-leader-and-worker` | Within 16 ms again after 1.0 s | 655 | 29 | 1.0, 1.0 and 2.5 s |
| `restarted-store` | Ready again after 1.1 s | 81 | 33 | 49 ms |
| `stalled-stores` | No tenure ended, in ten stalls of 330 ms | 1,958 | 4 | |

`verify --bulk-rate 200000 --workers 6 --seconds 110` **found all five promises kept**, through 16 of its kinds of fault and 9.3 million commits. With a fault every few seconds, it never drained between them.

## Events

With an event on every settle, one run of 30 s on 42 million accounts held 135,000 a second at a p99 of 9.1 ms. That is 73% of 185,000. Events reached their consumer 35 ms after their request at p50, and 56 at p99. The books were not read.

Workflows that use neither events nor timers hardly pay for them. We took their hooks out of `896cf6b`, and ran both in turn at 120,000 a second on the slower machine below, six times each for 10 s.
A settle took the workers 85.8 µs with them (83.8 to 86.6), and 85.0 without (82.8 to 86.1).

## On a slower machine

Another 32-core AMD machine takes half as much CPU again for each settle. There `896cf6b` had a p99 of 10.2 ms at 100,000 a second and 27 at 140,000, and fell behind at 200,000, in runs of 6 s on 4.2 million accounts.

At 70,000 a second on 42 million accounts, it was **no better than `c17ab39`**, from before [the store's new cache](store-memory.md). In three alternate pairs of 30 s, its p99 was 8.7, 9.7 and 7.2 ms against 8.5, 6.8 and 6.9,
for the same CPU, though the host took more from its runs. The two were not compared there at a higher rate.

## With PostgreSQL as the store

On a slower AMD machine, with one shard and 2.1 million accounts, for 10 s, with the books read each time.

```sh
leaseflow bench steady --postgres 1 --workers 6 --scale 0.05 --seconds 10 --warm-up 3 --rate 50000
```

| Version | Offered | Done | Unanswered | p50 | p99 | CPU | Steal |
|---|---|---|---|---|---|---|---|
| `ddd1481` | 50,000 | 50,048 | 0 | 19.5 | 43.0 | 81 + 297 | 3 |
| `eb77ac0` | 50,000 | 50,089 | 0 | 45.3 | 105 | 105 + 271 | 97 |
| `ddd1481` | 80,000 | 65,381 | 20 | 1,044 | 7,471 | 88 + 250 | 3 |
| `eb77ac0` | 80,000 | 62,103 | 5,683 | 2,032 | 9,503 | 94 + 226 | 49 |

The host took much more from the old design's runs, so these show no loss, rather than a gain.

## On an Intel machine

An earlier commit, `0ec5dd0`, on a 32-core Intel Xeon virtual machine, with the defaults and the batched protocol. These are all the runs that were made of it at this length, in order.
Each was 60 s on 42 million accounts. Every request was answered, and the books balanced. The old design and the peers were not run beside it.

```sh
leaseflow bench steady --scale 1 --rate 140000
```

| Offered | Done | p50 | p99 | p99.9 | Worst second's p99 | CPU |
|---|---|---|---|---|---|---|
| 150,000 | 149,854 | 4.42 | 10.4 | 16.9 | 16.1 | 67 + 60 |
| 140,000 | 139,738 | 4.13 | 10.7 | 35.3 | 285 | 71 + 58 |
| | 139,939 | 4.06 | 8.89 | 23.9 | 57.3 | 70 + 61 |
| | 139,874 | 4.08 | 8.64 | 14.0 | 17.0 | 71 + 60 |

At p50 and p99, fdatasync took 0.11 to 0.14 and 0.18 to 0.25 ms, and a round trip 0.15 to 0.22 and 0.25 to 0.33 ms.

With an event on every settle, at `e56f9bd`, one run of 20 s held 98,000 a second at a p99 of 9.5 ms, and events arrived within 59 ms at p99. The books balanced.

With 10 million timers pending, due at random over the next day, and 1,000 others falling due each second, those ran late by 3 ms at p50, 19 at p99 and 69 at worst.
That was one run of 15 s at `38399a7`, on four workers, while the machine was busy with other work.
