# On many machines

A record of past runs. [The performance page](../docs/performance.md) has the latest of each kind.

## Secured, on 2 billion keys

**The whole target is not met.** These are single runs of `95fba7b3` with the unchanged `settle.ts`, TLS and tokens: 300 workers on 30 virtual machines of 6 cores, and 30 store nodes on as many.
The round trip was 2 ms at p50 and 4 at p99, and a sync took 0.2 ms. p99 is that of the slowest of ten generators. [The journal](whole-target.md) has the flags, every run and the causes.

| Goal | Found | Met |
|---|---|---|
| 400,000 a second, with p99 within 10 ms and four round trips | All answered for 75 s, at p50 69 ms and p99 214. The archive and learned routes were off, one store node was stopped, and no leader changed. In four other runs with no planned fault, 5 to 38% went unanswered. | **No** |
| 120 µs a settle | 277, and 198 at 700,000 a second | **No** |
| The archive within 5 s | Over two minutes behind | **No** |
| Normal waits 3 s after a zone is killed | 21.5 s, with 12% of a minute's requests unanswered | **No** |
| The books balance | 42 million accounts and 1.13 billion receipts did, after overloads and frozen nodes | Yes |
| 1,000,000 a second | 692,000 of 700,000 for 20 s, at a p99 of 6.6 s | **No** |

The runs that left requests unanswered came before a fix for one slow group holding up all work. With it, two store nodes that froze for 3 s left 0.3% unanswered, and not 12%. The zone was killed with that fix too.

## Without tokens, on counters

The rest of this page was measured on 49 rented virtual machines. **300 workers held 400,000 settles a second for 60 s, with balanced books, and 750,000 for 12 s. No check found a wrong answer
or a lost write. But p99 is above its goal, and recovery from a deep overload is slow.** Unless we say otherwise, each figure is from one run.

| Goal | Found | Met |
|---|---|---|
| 400,000 settles a second for 60 s, on 300 workers | 399,505 of a Poisson 400,000 committed, and the rest aborted as they should. None was unanswered. | Yes |
| p99 within 10 ms and four p99 round trips | 104 ms, against 78 by the round trip under load, or 23 by the idle one | **No** |
| 150 µs a settle in the workers | 126 µs | Yes |
| 80% of linear from 8 workers | 119% for each machine, but 46% for each machine of workers | **In part** |
| In overload, 80% goodput | 88 to 126%, in the six runs that can be judged | Yes |
| In overload, normal waits within 5 s | 12 s at best, and not within 20 s in four runs of seven | **No** |
| In overload, no healthy worker fenced | None, in nine runs | Yes |
| Under a network fault, 99% answered within 1 s, from 3 s on | Two faults of four. Lost packets took up to 3.4 s, and delays held up one generator of seven for 7 s. | **In part** |
| Normal waits within 1 s of a store leader's death | 2 to 3 s | **No** |
| `verify` on 300 workers, under faults, at 200,000 a second | All five promises kept | Yes |

## The machines

| For | Machines | Flags |
|---|---|---|
| Workers | 27 | `--threads 1 --intake-threads 1 --cache-mib 512` |
| The store | 15 | `--threads 4 --cache-mib 4096`, three replicas, and one journal group and one record group for each node |
| Generators | 7 | The batched protocol, with no learned routes and no TLS |

Each had 6 cores. **They are poor for timing.** Every packet passes through a tunnel, which has one thread on each machine, and hosts took up to half of a machine's CPU.
We rented 56, timed a loop on each, gave back the slowest seven, and gave the fastest to the store. [Two earlier sets](gateways.md#on-worse-machines), which we did not choose so, could not hold 400,000 with an earlier admission controller.

```sh
leaseflow bench steady --url http://a:7400 --store-urls … --counters --books main --scale 1 \
    --rate 400000 --seconds 60 --warm-up 30 --seed 3000007151 --part 1/7 --senders 2    # and six more parts
```

There were 42 million accounts, which fit in the store's cache. Fees are counters unless we say otherwise. A wait is that of the slowest generator, and includes the 1.8 ms for which it gathers requests.
Every answer was checked, but **the books were read only where we say so**.

## The peak

| At | Workers | Offered | Seconds | Settles a second | p50 ms | p99 ms | p99.9 ms | µs a settle: workers, store | Round trip under load, p50 and p99 ms |
|---|---|---|---|---|---|---|---|---|---|
| `e2719ea` | 300 | 400,000 | 60 | **399,505** | 43 | 104 | 153 | 126, 64 | 4.7, 17 |
| `760c6ee` | 300 | 400,000 | 60 | 399,694 | 48 | 165 | 334 | 131, 69 | 4.9, 21 |
| `760c6ee` | 300 | 400,000 | 105 | 399,424 | 41 | 124 | 205 | 128, 66 | 4.4, 17 |
| `98ee34c` | 300 | 600,000 | 12 | 599,649 | 54 | 142 | 257 | 95, 53 | 5.0, 19 |
| `98ee34c` | 300 | 750,000 | 12 | 748,945 | 57 | 153 | 214 | 84, 43 | 5.0, 18 |
| `e2719ea` | 100 | 600,000 | 10 | 599,554 | 46 | 214 | 401 | 70, 42 | 7.6, 34 |

In the first, **the books balanced**, with 31.5 million receipts, and the worst second's p99 was 145 ms. When idle, the round trip was 1.2 ms at p50 and 3.3 at p99, and fdatasync took 0.11 and 0.25 ms.
In the third, generators gathered requests for 1.8 and 3 ms by turns. The store merged few tables in these runs. While it does, it [cannot keep up](#overload) with the higher rates.

p50 is nine round trips under load. p99 presumably belongs to the one settle in twenty that needs a key from another worker. Before [beats and gateways](gateways.md),
300 workers on other such machines served 329,000 a second at p99 369 ms and 191 µs.

### From 8 workers to 300

Machines and accounts are in proportion, except that a store needs three machines. The smaller sizes ran at `760c6ee`, side by side on separate machines, for 12 s at each rate.

| Workers | Their machines | The store's | At 1,333 a worker: p99 ms, workers' µs | Highest rate tried | Its p99 ms | For each machine | For each of the workers' |
|---|---|---|---|---|---|---|---|
| 8 | 1 | 3 | 35, 168 | 59,808 | 243 | 15,000 | 59,800 |
| 75 | 7 | 4 | 79, 129 | 239,584 | 95 | 21,800 | 34,200 |
| 150 | 14 | 8 | 80, 126 | 479,373 | 125 | 21,800 | 34,200 |
| 300 | 27 | 15 | 104, 126 | 748,945 | 153 | 17,800 | 27,700 |

Every rate was served in full, so these are not ceilings, though 8 and 300 were near theirs. The smallest store is far larger than its workers need, which flatters the larger sizes in the last column but one.
The last leaves the store out. From 75 workers to 300, each column gives 81%.

### With plain `get` and `put`

The busiest city's fee account is then one key, on one worker. **The ceiling on 300 workers lies between 170,000 and 250,000.** Each run lasted 10 s, at `98ee34c`, with 10.5 million accounts.

| Offered | Settles a second | p50 ms | p99 ms | Unanswered |
|---|---|---|---|---|
| 170,000 | 169,884 | 29 | 73 | 0 |
| 250,000 | 247,004 | 37 | 2,802 | 0 |
| 330,000 | 306,142 | 40 | ∞ | 19,086 |

## Overload

`bench overload` offers a multiple of the peak for 30 s, between stretches at half of it. Clients give up after 2 s. For the peak we took the highest rate that was held above.
The first two rows came before we knew it, and take 400,000. One machine of workers had been lost before the rows with 289.

| At | Workers | Offered | Committed a second | Of the peak | Normal waits again after | All nodes' memory, GiB |
|---|---|---|---|---|---|---|
| `760c6ee` | 300 | 800,000 | 775,076 | | 7 s | From 51 to 72 |
| `760c6ee` | 300 | 2,000,000 | 702,764 | | 10 s | From 69 to 95 |
| `98ee34c` | 300 | 1,500,000 | 755,955 | 101% | Over 20 s | From 51 to 90 |
| `e2719ea` | 289 | 1,500,000 | 795,892 | 106% | 12 s | From 39 to 81 |
| `e2719ea` | 289 | 3,750,000 | 658,856 | 88% | 14 s | From 71 to 102 |
| `760c6ee` | 100 | 1,200,000 | 585,427 | 98% | Over 20 s | From 25 to 48 |
| `760c6ee` | 100 | 3,000,000 | 483,566, by the six generators of seven that reported | | Over 20 s | From 43 to 58, of those six |
| `e2719ea` | 100 | 1,200,000 | 757,652 | 126% | Over 20 s | From 26 to 53 |
| `e2719ea` | 100 | 3,000,000 | 618,301 | 103% | 18 s | From 45 to 62 |

Nobody was fenced. At five times the peak the generators sent up to 1.7 s late, at p99. Memory includes the store's caches and its filters as they fill, so **no bound is shown**.

**Afterwards, 300 workers left about 7% of the load unserved until they recovered, and 100 workers over half of it.** The store takes commits faster than it can write them back while it merges tables, and
[the backlog outlasts the overload](gateways.md#what-is-still-wrong).

## Faults

All on 300 workers, at `98ee34c`.

### `verify`

Seven checkers ran at once for 90 s, each on keys of its own. One sent 3,000 contended jobs a second to all the workers. Each of the others sent 200, and 35,000 in bulk, to 50 of them.

```sh
leaseflow verify --url http://a:7400,…all 300… --seconds 90 --rate 3000
leaseflow verify --url …50 of them… --seconds 90 --rate 200 --post-rate 20 --bulk-rate 35000
```

**Each found all five promises kept**, over 279,623 recorded commits and 17.8 million in bulk.

| Fault | Lasted | Longest wait, s: at 3,000 contended jobs a second | At 200, for one of the six |
|---|---|---|---|
| None | | 1.1 | 0.7 |
| A machine's 11 workers are killed | 4 s | 4.6 | 3.3 |
| A store machine that leads loses power, and what it had not synced | 4 s | 1.2 | 1.0 |
| A store machine and a machine of workers are cut off together | 6 s | 7.6 | 7.4 |
| A store machine is paused | 3 s | 1.5 | 1.3 |
| Three store machines lose power, which are all the replicas of some groups | 4 s | 8.4 | 7.9 |

The waits include requests sent to the faulted workers. The 11 that were cut off were fenced. So were 69 in the last fault, as `Stalled`, since most others could still commit.
All the store's machines last lost power together at `1e6b7fb`, and every promise was kept.

### Half-broken networks, and a killed leader

One run at 200,000 settles a second, where a second's p99 was otherwise 60 to 140 ms. Each fault of the network lasted 10 s. p99 is that of the median generator here, with the slowest in brackets.

| Fault | Worst second's p99, ms | From 3.4 s after it began | When the node is given its groups back |
|---|---|---|---|
| No worker can reach one store machine, though its peers can | 1,147 (1,384) | 123 (135) | 692 |
| Two machines of workers cannot reach each other | 95 (100) | 95 (100) | |
| A store machine loses a quarter of the packets that it sends | 3,277 (3,604) | 216 (528) | 680 |
| One's packets are delayed by 50 to 100 ms, with 5% duplicated and 10% reordered | 1,532 (7,176) | 84 (4,112) | 2,163 |
| The node that leads a journal group, a record group and the membership service is killed | 1,761 (2,703) | 122 (131) | |

Every request was answered, within 8.6 s at most. With lost packets, the second that ended 3.4 s into the fault still had a p99 of 1.7 s, and one worker was fenced. With delays, one generator's p99 stayed
high for 7 s, as it would if one or two of its 43 workers were stuck. In an earlier run, a killed leader took 2 s to pass, and [lost packets did far more harm](gateways.md#a-bad-gateway).

## Not run

- Three runs of anything but the peak.
- Hot keys, spikes and storms, which were run [on one machine](runs-scenarios.md).
- More than 42 million accounts, or more than 105 s. An older design, at `59b55cc`, was run with [1.49 billion keys](separate-machines.md#149-billion-keys),
  and under [power losses that were shown to catch a missing sync](separate-machines.md#power-loss-and-partitions).

[PostgreSQL from one shard to four](runs-postgresql.md#on-separate-machines) has its own page. Nothing here is extrapolated.
