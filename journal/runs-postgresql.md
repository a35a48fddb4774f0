# Leaseflow on PostgreSQL

A record of past runs. [The performance page](../docs/performance.md) has the latest of each kind.

**Apart from its first section, this page was measured on the old design, from before [soft claims](soft-claims.md).** Only `steady` on one shard
[has been run again](runs-one-machine.md#with-postgresql-as-the-store), and its throughput was no lower.

Measured at `59b55cc`, with PostgreSQL 15. Each shard is a primary and two standbys. **Every promise was kept, and
neither goal for speed is met.** [Which store to choose](../docs/operations/postgresql.md#which-store).

## On separate machines

Measured at `c17ab39`. Each server had a rented virtual machine of 4 cores, as did each of four workers and the generator. The round trip was
about 3 ms at p50 and 13 ms at p99. Fees are counters, and there were 841,000 accounts for each shard. Each figure is from one run of 15 s.

**Throughput grows in step with shards, at about 15,000 settles a second for each.** The primaries were then about 80% busy, and the standbys 25%.

| Store | Its machines | Offered | Settles a second | p50 ms | p99 ms | Also |
|---|---|---|---|---|---|---|
| One shard | 3 | 10,000 | 10,021 | 70 | 169 | |
| | | 15,000 | **14,985** | 106 | 230 | The books balanced |
| | | 20,000 | 19,692 | 212 | 565 | |
| | | 30,000 | 12,272 | 10,027 | ∞ | 195,332 unanswered |
| Two shards | 6 | 30,000 | **30,098** | 85 | 170 | The books balanced |
| | | 40,000 | 29,857 | 1,319 | ∞ | 40,391 unanswered |
| | | 50,000 | 32,340 | 1,835 | ∞ | 119,189 unanswered |
| Four shards | 12 | 60,000 | **61,299** | 113 | 1,155 | The books balanced. Most seconds' p99 was about 210. |
| | | 80,000 | 62,393 | 582 | ∞ | 54,507 unanswered |
| | | 100,000 | 60,945 | 2,966 | ∞ | 406,972 unanswered |
| The built-in store | 3 | 60,000 | **60,026** | 23 | 78 | The books balanced |
| | | 100,000 | 98,656 | 23 | 8,028 | 8,761 unanswered. One worker's host took 38% of its CPU. |

So three of these machines running the built-in store did the work of twelve running PostgreSQL, at a fifth of the median wait. Three shards were not run.
Runs this short hide checkpoints and vacuum, so PostgreSQL's figures are generous. The servers had the benchmark's [usual settings](../tools/bench/src/postgres_tuning.rs), and 4 GB of buffers.

## On 8 cores

Everything ran on one 8-core virtual machine, with one disk. **Its host was busy.** *Steal* is the CPU seconds that the host
took during a command, set-up included.

| Goal | Found | Met |
|---|---|---|
| `verify` passes across killed and paused workers, a killed standby, and a promotion | All five promises kept, in both runs | Yes |
| 10 times the serializable function on `steady` | 2.5 times for 60 s, about 3 times when overloaded, and less than it at p99 ≤ 10 ms | **No** |
| 5 times the best function, with a fifth of rides on one promo | About 0.6 times the pipelined one, and 7 times the serializable | **No** |

### Faults

```sh
leaseflow verify --postgres 1 --seconds 60 --rate 2000 --faults kill-worker pause-worker kill-standby promote-standby
leaseflow verify --postgres 2 --seconds 120 --rate 2000    # drawn from every fault
```

| Shards | Seed | Faults | Commits | Promises kept | Steal |
|---|---|---|---|---|---|
| 1 | 3192484253 | 11 | 83,220 | All five | 145 |
| 2 | 3599763784 | 20 | 129,607 | All five | 135 |

| Fault | Times | Longest wait, at the workers that it spared |
|---|---|---|
| A worker is killed | 4 | 0.41 s |
| A worker is paused | 4 | 2.28 s |
| A worker is cut off | 7 | 2.38 s |
| A standby is killed | 4 | 0.29 s |
| The primary restarts | 2 | 1.30 s |
| The primary is killed, and the more advanced standby is promoted | 4 | 3.39 s |
| The primary is deposed, and lives on | 2 | 6.87 s |
| Every node is killed, for 3 to 4 s | 4 | 6.70 s |

### Beside the stored functions

```sh
leaseflow bench steady --postgres 1 --workers 2 --scale 0.05 --global-promo 0.2 --rate 14000 --seconds 25 --warm-up 2
```

In place of `--postgres 1`, use `--postgres 2`, `--systems postgres-serializable`, `--systems postgres-pipelined`, or nothing for
the built-in store. There were 2.1 million accounts. The books balanced in every run.

**At the limit.** These are three alternate runs of 25 s. We chose each rate to be near that system's limit, and on this host many were
past it. A p99 of ∞ means that over 1% of the rides went unanswered. CPU is the median of the three, in µs a settle: the workers', and then the store's.

| `steady` | Offered | Settles a second | p99 ms | CPU | Steal |
|---|---|---|---|---|---|
| Serializable function | 6,000 | 5,984; 6,037; 6,033 | 77; 317; 91 | 627 | 11; 8; 8 |
| Pipelined function | 28,000 | 21,502; 20,221; 23,612 | ∞; ∞; 10,813 | 201 | 13; 38; 18 |
| Leaseflow, one shard | 22,000 | 19,421; 15,482; 14,050 | ∞; ∞; ∞ | 83 + 262 | 4; 41; 47 |
| Leaseflow, two shards | 22,000 | 17,448; 19,671; 20,625 | ∞; ∞; 9,241 | 69 + 231 | 15; 9; 4 |
| Leaseflow, built-in store | 40,000 | 40,025; 40,070; 39,973 | 266; 295; 336 | 64 + 79 | 8; 9; 10 |

| A fifth on one promo | Offered | Settles a second | p99 ms | CPU | Steal |
|---|---|---|---|---|---|
| Serializable function | 2,000 | 1,746; 2,014; 1,665 | 5,833; 5.7; 10,158 | 1,809 | 29; 2; 37 |
| Pipelined function | 22,000 | 10,554; 21,948; 22,255 | ∞; 33; 705 | 217 | 46; 2; 12 |
| Leaseflow, one shard | 14,000 | 12,901; 14,006; 13,890 | ∞; 1,630; 7,471 | 99 + 315 | 17; 4; 7 |
| Leaseflow, two shards | 14,000 | 11,384; 12,059; 14,059 | ∞; ∞; 140 | 100 + 336 | 39; 39; 0 |
| Leaseflow, built-in store | 28,000 | 26,505; 28,039; 27,994 | ∞; 168; 60 | 81 + 104 | 26; 14; 3 |

**For 60 s**, mostly at lower rates, in one run each.

| | `steady`: settles a second | p50 and p99, ms | Steal | With the promo | p50 and p99, ms | Steal |
|---|---|---|---|---|---|---|
| Serializable function | 5,995 | 1.7, 5.4 | 2 | 1,496 | 3.1, 1,204 | 63 |
| Pipelined function | 19,968 | 14, 91 | 25 | 17,963 | 15, 104 | 38 |
| Leaseflow, one shard | 14,991 | 32, 102 | 10 | 11,027 | 109, 5,636 | 74 |
| Leaseflow, two shards | 14,987 | 71, 261 | 24 | 11,011 | 46, 156 | 11 |
| Leaseflow, built-in store | 39,912 | 41, 428 | 24 | 24,957 | 26, 106 | 24 |

**At p99 ≤ 10 ms**, with no global promo. Each is one search, made without `--rate` and with `--seconds 3 --warm-up 1`. One stall of the
host sends a search down, so these are rough: the serializable function also passed a step at 6,727, and the built-in store one at 4,362.

| | Serializable | Pipelined | One shard | Two shards | Built in |
|---|---|---|---|---|---|
| Settles a second | 4,378 | 1,924 | 3,188 | 1,268 | 3,201 |
| p50 and p99, ms | 1.9, 5.6 | 1.5, 3.3 | 3.8, 9.5 | 3.9, 9.0 | 3.4, 8.7 |
| Steal | 15 | 15 | 3 | 2 | 1 |

A second shard gains little here, since it shares the same cores and disk.
[The journal](postgresql-store.md#where-the-rest-goes) says where the time goes.

## On 32 cores

One run of 10 s each, on a 32-core AMD EPYC virtual machine, with one disk. The books balanced in every run.
The rates were chosen beforehand and are not searched limits. Leaseflow had 2.1 million accounts and the functions 8.4 million,
and runs this short hide checkpoints and the standbys' replay, so the ratios are generous.

```sh
leaseflow bench steady --postgres 1 --workers 6 --scale 0.05 --rate 50000 --seconds 10 --warm-up 2
```

| Goal | Found | Met |
|---|---|---|
| 10 times the serializable function on `steady` | About 5 times its rate, at 10 times its p99 | **No** |
| 5 times the best function, with a fifth of rides on one promo | Twice the rate, at 14 times the p99 | **No** |

| `steady` | Offered | Settles a second | p50 ms | p99 ms | CPU | Steal |
|---|---|---|---|---|---|---|
| Serializable function | 9,500 | 9,482 | 3.25 | 9.09 | 788 | 0 |
| Pipelined function, median of three | 20,000 | 19,980 | 4.58 | 12.9 | 445 | 1 |
| Leaseflow, one shard | 50,000 | 50,033 | 30.5 | 89.1 | 115 + 297 | 21 |
| Leaseflow, two shards | 60,000 | 59,441 | 126 | 1,688 | 91 + 284 | 27 |
| Leaseflow, built-in store | 100,000 | 99,937 | 14.7 | 108 | 95 + 100 | 21 |

| A fifth on one promo | Offered | Settles a second | p50 ms | p99 ms | CPU | Steal |
|---|---|---|---|---|---|---|
| Serializable function | 2,000 | 1,720 | 1,221 | 2,023 | 3,281 | 0 |
| Pipelined function, median of three | 15,000 | 15,050 | 3.54 | 8.26 | 512 | 0 |
| Pipelined function | 30,000 | 14,572 | ∞ | ∞ | 766 | 63 |
| Leaseflow, one shard | 30,000 | 29,953 | 44.8 | 115 | 169 + 410 | 25 |
| Leaseflow, two shards | 35,000 | 30,042 | 635 | 9,699 | 171 + 437 | 19 |
| Leaseflow, built-in store | 50,000 | 49,838 | 9.09 | 26.5 | 165 + 208 | 4 |

Both runs on two shards were past their limit, with six servers on one disk. With the promo, 2,720 rides went unanswered.

## Earlier runs on 8 cores

On one 8-core
machine, with everything on it:

| Most rides a second | As usual | A fifth on one promo |
|---|---|---|
| A serializable stored function | 6,000 to 9,000 | 2,400 |
| The same, [pipelined by hand](../docs/reference/benchmarks.md#against-postgresql-and-redis) under read committed | 28,000 to 32,000 | 23,000 to 30,000 |
| Leaseflow on PostgreSQL | 19,000 to 27,000 | 14,000 to 19,000 |
| Leaseflow on its own store | 40,000 to 44,000 | About 30,000 |

Those are a few short runs on a noisy host, with a p99 of tens of milliseconds for the first, and up to
seconds for the rest. At 10 ms the order changes: there Leaseflow on
PostgreSQL did about 3,000, and both functions at least 8,000. [Later runs](#on-8-cores), on a busier host, were lower for all.

[On separate machines](runs-postgresql.md#on-separate-machines) of 4 cores, one, two and four shards served 15,000, 30,000 and 61,000 rides a second,
with a median wait of about 100 ms. The built-in store served 60,000 on three such machines instead of twelve, at 23 ms.
