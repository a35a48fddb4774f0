# Overload, hot keys, storms and rival designs

A record of past runs. [The performance page](../docs/performance.md) has the latest of each kind.

[The scenarios](../docs/reference/benchmarks.md#scenarios) of `leaseflow bench`, at `ed6626e` unless we say otherwise. One 32-core AMD EPYC virtual machine held six workers, three store nodes and the generator.

**These runs are shorter and fewer than [the rules](../docs/reference/benchmarks.md#how-it-is-measured) ask.** Each figure is one run, and its length is given. Every answer was checked and
none was wrong, but the books were not read. Waits are in ms.

| Goal | Measured | |
|---|---|---|
| Twice the peak for 30 s: 80% of its goodput, and normal waits within 5 s | 88%. Normal after 3 s, but for one second of 36 ms, which `bench` counts as 6 s. | Met, and **missed** by that second |
| Five times the peak | 82%, and 4 s | Met |
| One small key offered three times its peak: it keeps 80%, and bystanders' p99 is at most 10 ms | 110%, and 14.4 ms | Met, and **missed** |
| The same with a 60 KB value | 87%, and 7.4 ms | Met |
| Spikes of orders: p99 at most 25 ms | 20.1 ms | Met. An earlier run had 31.4. |
| Hot promo: all finish, the budget is spent exactly, the lease stays, and hot rides' p99 is at most 25 ms | All of that, at 22.1 ms | Met, on six workers |
| Its bystanders' p99 is at most 10 ms | 17.3 ms | **Missed** |
| Paused holder: served again within 2.5 s | 2.26 s | Met |
| Storms: no second's p99 over 25 ms, or twice that before | Rerouting 15.9 ms, 1.4 times. Waking 35.1 ms, 4 times. | Met, and **missed** |
| `mixed` and `scattered` hold 80,000 a second within 10 ms | 9.7 and 9.5 ms, where `steady` had 7.7 | Met. Their highest rates were not searched for. |
| No locality: as fast as fetching from the store | Both held 330,000 a second, for the same CPU | Level. Neither's peak was found. |
| Affinity beats no caching, and pinning | 1.3 to 1.4 times, and 3.1 times | Met |
| Drained 1 s after a kill, and 3 s after a pause | [In half of the faults](#drain-times) at 40,000 a second, and in none at 80,000 | **Missed** |

## Overload

On 4.2 million accounts. The peak is the most that was committed in two probes, of 8 s each.

```sh
leaseflow bench overload --scale 0.1 --answers-only --warm-up 2 --rate 216017 --multiple 5
```

| Offered for 30 s | Goodput | Of the peak | Normal after | All nodes' MiB: before, and in each half | Sent late, at p99 |
|---|---|---|---|---|---|
| Twice 216,017 | 189,710 | 88% | 6 s | 4,117; 5,701; 6,442 | 19 ms |
| Five times | 177,634 | 82% | 4 s | 3,844; 5,359; 6,126 | **2,212 ms** |

The generator shares the cores, and at a million a second it could not keep time. Memory had not levelled off in a run this short, where the store's caches are still filling.
Started cold at 198,700 a second, with no warm-up, three runs of 14 s kept up from the start, at a p99 of 20, 35 and 25 ms.
[The journal](metastable-overload.md) has the design, and [many machines](runs-many-machines.md) has hundreds of workers.

## One key with too much work

Beside 20,000 rides a second.

```sh
leaseflow bench hot-key --scale 0.03 --answers-only --seconds 30 --rate 20000 --key-rate 110000
```

| Value | Its peak | Offered | For | Served | Bystanders' p99 before | Meanwhile |
|---|---|---|---|---|---|---|
| Small | 110,000, from an earlier probe | 330,000 | 15 s | 121,290 | 5.0 | 14.4 |
| 60 KB | 7,030 | 18,000, or 2.6 times | 10 s | 6,140 | 5.2 | 7.4 |

## At 80,000 a second

The first six ran in turn on one cluster with 42 million accounts, for 24 s each, so a storm's shift took 12 s where the rule is 60. The rest had 4.2 million.

```sh
leaseflow bench steady scattered mixed hot-promo storm --books main --scale 1 --answers-only --warm-up 4 --seconds 24 --rate 80000
```

| Scenario | p50 | p99 | Worst second's p99 | Lease moves a second | Also |
|---|---|---|---|---|---|
| `steady` | 4.1 | 7.7 | 14.2 | 828 | |
| `scattered` | 5.5 | 9.5 | 11.3 | 476 | |
| `mixed` | 4.3 | 9.7 | 12.9 | 1,334 | |
| `hot-promo` | 5.5 | 17.9 | 20.6 | 10,901 | Bystanders wait for fee accounts that are on loan. |
| `storm-wake` | 4.8 | 10.7 | 35.1 | 3,797 | 98% local before, and 97% 6 s after |
| `storm-reroute` | 5.3 | 11.9 | 15.9 | 10,386 | 94% and 89% |
| `spikes`, 24 s | 4.3 | 7.8 | 10.6 | 1,023 | Orders had 23.9 in the worst spike. |
| `hot-promo --counters`, 12 s | 4.4 | 14.7 | 20.1 | 3,362 | Bystanders had 13.9. The promo's lease moved 27 times a second. |
| `paused-owner`, 12 s | 6.7 | 2,818 | 4,014 | 12,272 | Every request was answered. |

`hot-promo` asks for 40 workers. On this machine they could not hold this rate: in 10 s on a build between `c17ab39` and `fcfc720`, bystanders' p99 was 1.3 s. `storm-flood` was not run again.

## Drain times

From `leaseflow verify --seconds 0 --rate N`, whose jobs fight over a few dozen keys, on a noisier machine of the same size. Each cell is the longest wait at the workers that were spared, and then
when the last wait over 250 ms ended, in seconds. That counts any later hiccup too.

| Jobs a second | Worker killed | Worker paused | Store node lost |
|---|---|---|---|
| 40,000 | 0.50, 1.68; and 0.60, 0.69 | 2.03, 4.75; and 2.28, 2.44 | 0.10, 0 |
| 40,000, at `c17ab39` | 0.44, 0.47; and 0.58, 4.79 | 2.15, 2.49; and 2.21, 2.34 | 0.13, 0 |
| 80,000 | 3.97, 4.69 | 2.07, 3.73 | 0.87, 5.55 |

## Rivals

At `c6a857d`, with switches that were not committed, on 4.2 million accounts. [The journal](placement.md#each-heuristic-against-its-absence) has the smaller choices.

| | This design | No caching | Pinned by hash | Each batch run serially |
|---|---|---|---|---|
| Goodput, offered 280,000 for 6 s | 199,561, 205,499 | 156,930, 142,182 | 63,540 | 194,911, 195,574 |
| `steady` at 80,000 for 8 s, p99 | 7.9 | 20.2 | 1,155 | 8.4 |
| `storm-reroute` at 80,000 for 12 s, worst second | 11.3, 13.5 | 32.0 | 8,126 | |
| `uniform` at 330,000 for 5 s, p99 | 34.6, 19.7 | 18.0, 16.9 | | |

Pinning is a quick imitation, which left some requests unanswered, so part of its loss may be its own faults. For a settle, the precedence graph gains no more than the noise. It
[pays for heavy workflows](engine-thread.md#the-graph).
