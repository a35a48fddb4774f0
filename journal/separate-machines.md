# Separate machines

One machine cannot lose power under a single node, drop packets, or hold 300 workers. So we
rented virtual machines, three times, all before [soft claims](soft-claims.md). [The results](runs-many-machines.md)
are from [a later run](hundreds-of-workers.md#on-46-machines).

The first had machines of 8 cores and 32 GiB unless we say otherwise. In short: **no wrong
answer and no lost write, but the goals for scale are not met.** The best rate held was
160,000 settles a second, on 32 and on 72 workers. 300 workers barely held 40,000.

These machines are poor for timing. The round trip was 1.0 to 2.6 ms at p50, and 1.6 to 6.6 ms
at p99. Every packet passes through a tunnel that has one thread on each machine. Under load,
the hosts took up to 35% of some machines' CPU. An fsync took 0.1 to 0.2 ms. Each figure is
from one run, at `ab65562` unless we say otherwise.

## Power loss, partitions and a full disk

Three store machines of 4 cores, four workers on two machines of 2 cores, and `leaseflow verify
--url` on a sixth. A power loss kills the programs without closing their connections, and drops
what was not synced. Each store node came back without its marker, as after a reboot.

**All five promises were kept**, in 240 s at 1,000 jobs a second, with 176,915 commits.

| Fault | Lasted | Longest wait, at any worker |
|---|---|---|
| One store machine loses power | 5 s | 0.55 s |
| Two do | 6 s | 7.81 s |
| All three do, on two occasions | 4 s, 3 s | 5.96 s, 5.98 s |
| A worker machine does | 5 s | 6.30 s |
| Every machine does | 5 s | 15.28 s |
| A store machine is cut off: fully, outwards, inwards | 6 s | 0.52 s, 0.53 s, 0.57 s |
| A worker machine is cut off: fully, outwards, with a store machine | 6 s | 7.22 s, 7.20 s, 7.16 s |
| A store's disk is really full (`ENOSPC`) | 22 s | 0.50 s |

The waits include requests sent to the faulted workers, so they do not time a takeover. The
node with the full disk came back by itself. Until then `status` said only that it did not answer.

A missing fsync shows best when fsync is slow. So a second run capped each disk at 1,000
operations a second, and cut the power of all three stores at once, ten times in 200 s. All
five promises were kept, with 76,046 commits. We did not try a build without fsync, to prove
that these runs would catch one.

## Long runs of faults, on one machine

The first attempt at an hour, at `97bcd18`, **failed after 445 s**, at its 26th fault. Promises 1
to 4 were kept. Promise 5 was not, since two workers could not start again after every node had
been dead for 60 s: their ports were in use.

The local cluster took it for granted that ephemeral ports begin at 32768. On these machines they
begin at 16384, and the workers had ports among them. A client that keeps dialling such a port
is in the end given it as its own, and connects to itself. A script of ten lines did so at its
9,341st try, and the port then could not be bound. Clusters now ask the kernel for the range.

The run was repeated at `ab65562`, with the same seed, ports below that range, and 60 s for one fault in
five rather than one in eight. For lack of time it lasted **37 minutes, not an hour**. It had 97 faults and
1,491,663 commits at 1,000 jobs a second, and **all five promises were kept**.

| Fault | Longest wait at the workers that it spared |
|---|---|
| A worker is killed | 0.29 s |
| A worker is paused | 2.22 s |
| A worker is cut off, in any of five ways | 2.11 s |
| A worker and a store leader at once | 2.28 s |
| A store leader is killed, paused or cut off, or its disk is full | 0.55 s |
| It comes back with an empty, old or corrupt disk | 0.84 s |
| A rolling restart | 0.82 s |
| Every node, or a majority of the store, is down | The outage, and up to 10.6 s more |

The failed run had worse waits: up to 4.80 s after a paused worker, and 4.42 s after one that was cut off.

A second repeat, on another machine, lasted **the full hour**. It had 2,421,098 commits, and all five
promises were kept.

## Scale

`leaseflow bench steady --url`, from one generator, for 15 s after 8 s of warm-up, with 0.4 to 2.1
million accounts. That is too short to include compaction. Each store node had a machine, and four
workers of two threads shared one. Up to 32 workers, two clusters were often measured at once. The books
balanced in every run that ended.

We meant to give each size's highest rate at p99 ≤ 100 ms. Nothing that we tried above 20 workers
met that, so here is each size's highest rate that was served in full, with its p99.

| Workers | Stores | Version | Settles a second | p50 ms | p99 ms | Workers' µs | Store's µs | Highest at p99 ≤ 100 ms |
|---|---|---|---|---|---|---|---|---|
| 8 | 3 | plain | 69,763 | 34 | 113 | 96 | 130 | 59,919 |
| 8 | 3 | counters | 59,880 | 34 | 99.8 | 108 | 137 | 59,880 |
| 16 | 6 | plain | 79,982 | 35 | 102 | 126 | 154 | |
| 16 | 6 | counters | 120,140 | 46 | 137 | 102 | 112 | |
| 20 | 3 | plain | 89,837 | 36 | 168 | 129 | 106 | 74,781 |
| 20 | 3 | counters | 89,752 | 47 | 150 | 133 | 122 | 74,788 |
| 32 | 12 | counters | 159,743 | 61 | 162 | 121 | 144 | |
| 72 | 15 | counters | 159,607 | 69 | 176 | 204 | 159 | |

Only at 72 workers did we try a higher rate than these, so the others are not ceilings. Nor did p99
follow the rate: 32 workers gave 266 ms at 100,000, and 147 ms at 120,000. From 8 workers to 32, the
rate with counters rose 2.7 times, which is 67% of linear, and at a worse p99.

- **With counters, 72 workers were offered 240,000**, committed 223,287, and left 46,744 requests
  unanswered. The generator sent 1.8 s late at p99. Its tunnel took 91% of a core at 160,000 already,
  so the generator is one limit here.
- **The plain version was offered 160,000**, committed 141,179, and left 153,085 unanswered. We did
  not find its ceiling, which lies above 89,837.

**Killing machines**, on 72 workers at 120,000 a second with counters. A killed machine of four
workers took the one-second p99 from about 150 ms to 2.3 s, and it was normal 4 s later. A killed
store machine took it to 0.70 s, for 2 s. Every request was answered. The longest wait of the run was 8.06 s.

### 300 workers

Workers had one thread each, beside 15 store machines, and used counters.

At 100,000 a second on 17 machines the cluster collapsed within 10 s, **and stayed so after the load
had ended**, until we stopped it two minutes later. Each machine had 5,400 links to other workers. Once
its tunnel was saturated, probes timed out, every link dialled again at once, and the dialling kept the
tunnel saturated. It did the same at 40,000 a second on 30 machines.

`60edea9` keeps idle links quiet, and backs off after a timeout. With it, at 40,000 a second:

| Machines | Warm-up | Settles a second | p50 ms | p99 ms | Unanswered, of 600,000 | Workers' µs | Store's µs |
|---|---|---|---|---|---|---|---|
| 30 | 8 s | 38,423 | 76 | ∞ | 15,527 | 1,264 | 483 |
| 30 | 20 s | 38,653 | 55 | 8,651 | 3,668 | 1,038 | 471 |
| 29 | 20 s | 39,979 | 60 | 508 | 3 | 942 | 437 |

The network now goes quiet when the load ends. In the second run every link that timed out had the same
machine at one end, whose host had been taking 18 to 29% of its CPU, so the third left it out. That is not the
whole cause. In both, a stall began 21 or 22 s after the load did, just as forwards fell sharply. We
suspect the busiest counters being split, and have not shown it. A settle also costs workers four to six
times what it does on 72, perhaps because little is left to batch.

### Hot keys and storms

At `60edea9`, on 68 workers and 15 stores at 60,000 a second, since 300 workers had no room to spare.

| Scenario | Version | p99 ms | Unanswered | Also |
|---|---|---|---|---|
| `hot-promo`, 20 s | plain | 219 for hot rides, 159 for the rest | 0 | 2,499 hot rides a second. The lease never moved, and the budget ended at 0. |
| `storm-wake`, 40 s | plain | 198 | 0 | The worst second went from 125 ms to 334. Local workflows fell from 54% to 27%. |
| `storm-wake`, 40 s | counters | ∞ | **101,928** of 2.4 million | Local workflows fell from 64% to 12%. |
| `storm-reroute`, 40 s | counters | 305 | 0 | One second had a p99 of 5.5 s, before the shift. Locality came back. |

Each misses its goal for p99. The two runs of `storm-wake` had the same seed, so counters are again under
suspicion. But the simulator was running on other machines during the bad one, and they may have shared hosts.

## Much data, and much time

Each of these had three store nodes, two workers and the generator on one machine.

**42 million accounts**, with caches of 64 MiB. A replica's tables took 747 MiB, which is 18 bytes a key
(opening balances compress very well), beside 739 MiB of log. The system's page cache could hold it all, so
this is no test of disk reads. The import took 364 s. The cluster then served 9,980 settles a second for
60 s, at p50 67 ms and p99 187 ms, with 654 µs each in the store. After a clean stop, with the page cache
dropped, it was back and had answered a read in 1.0 to 1.2 s.

**Recovery does not grow with the keys held**, within what three runs can show. From killing a worker to
reading one of its keys at the other, with its journal all but written back:

| Keys held | Milliseconds | Its memory |
|---|---|---|
| 10,000 | 178, 299, 319 | 57 MB |
| 300,000 | 299, 135, 245 | 103 MB |
| 3,000,000 | 341, 174, 301 | 537 MB |

That is 160 bytes for each further key, of which its name and value are about 10.

**Thirty minutes with an id window of 60 s**, at 11,979 settles a second on 4.2 million accounts. That left the
machine 4 to 23% idle when we looked. Workers had caches of 128 MiB, and store nodes of 256. Every request was
answered, the books balanced with 21.7 million receipts, and p99 over the whole run was 672 ms.

| Minutes | Median one-second p99, ms | Worst, ms | Largest worker at the end, MiB | Largest store node, MiB |
|---|---|---|---|---|
| 0 to 5 | 87 | 328 | 192 | 596 |
| 5 to 10 | 104 | 264 | 198 | 595 |
| 10 to 15 | 113 | 856 | 207 | 654 |
| 15 to 20 | 110 | 1,303 | 213 | 710 |
| 20 to 25 | 98 | 2,589 | 235 | 888 |
| 25 to 30 | 155 | 3,817 | 241 | 1,027 |

Journals stayed trimmed, at 9 MiB or less in samples 30 s apart, and a store node's log stayed at 771 MiB.
But **the tail crept, and so did the store's memory**, as its tables grew to 3.5 GiB. We have not found why.

## The simulator

At `60edea9`, of seeds 0 to 100,003, **six failed**. None broke safety. In 23599, 28896, 61281 and 98678 a
request timed out with no fault in force. In 40889 and 88578 requests had not ended when their time was up.

## Not run in the first attempt

300 workers on 100 machines, and 400,000 a second: we never had more than 45 machines for a cluster.
`paused-owner`, which needs a cluster that `bench` started itself. Hot keys, storms and kills at 300
workers. Anything near 2 billion keys. Nothing here is extrapolated.

## The second attempt

We planned for 100 workers' machines and 24 of the store's, and got 39 in all, a few at a time, of 3 to 8 cores. So the
store could not grow with the workers, and each size has a layout of its own. What we learned:

- **Groups can be dealt badly to a store node's threads.** With `--threads 3`, one thread was 91% busy and two were 23%. Groups go
  to threads in turn, and a node leads every third group that it has, so one thread gets all those that it leads. With `--threads 4`, 32 workers
  at 80,000 a second had a p99 of 132 ms rather than 338. We had first blamed the tunnels. The cure is to deal out the groups that a node is
  meant to lead first. It is not made. The run with 936 million keys had three threads.
- **A thin worker is dear.** At about 40,000 a second, workers spent 89 µs a settle when there were 8, 191 when 32, 328 when 100, and 854 when 300.
  Store calls rose from 12,000 a second to 160,000, since each worker calls each group, and has little to batch.
- **Counters did not help at these rates.** We expected them to be the way to 400,000. At 80,000 a second on 300 workers, their p99 was 346 ms and the plain
  version's 234. They made more store calls, 145,000 a second against 111,000, and the store was the limit.
- **Reading the books took longer than the runs.** An export of 2 GB through one worker took 95 s. Hence `--answers-only`.
- **All of a node's groups merge at once**, since they grow alike. One node went from 4.5 GiB of tables to 8.9 and back, and
  another later filled its disk twice. Merging one group at a time would need far less spare room.
- **The collapse at 300 workers was not cured.** We [worked on it](hundreds-of-workers.md), and [it is still there](#the-third-attempt). Quiet idle links were enough at 40,000 a second, and are not at 120,000. The tunnels of workers' machines
  saturated 3 s before the first links timed out, and we do not know what filled them. On 24 workers whose logs we kept, 70 tenures ended in the next 80 s.

### Every run at `88da7a1`

With counters unless it says plain, in the order run for each size. Waits are the slower generator's. Steal is that of the worst machine that was
busy, among those sampled. The runs with 269 workers were meant to have 300, but 31 had started before the last cluster's store had stopped, and rightly refused it.
Three runs are missing: the collapse, one with 269 workers that we cut short to start again with 300, and the plain version at 110,000 on 300,
of which only one generator reported. The four runs beside the large import are on the page of results.

| Workers | Scenario | Offered | Seconds | Settles a second | p50 ms | p99 ms | Unanswered | Workers' µs | Store's µs | Most steal | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 8 | `steady` | 10,700 | 12 | 10,695 | 14 | 31 | 0 | 194 | 390 | 19% | store `--threads 3` |
| 8 | `steady` | 20,000 | 12 | 19,918 | 17 | 39 | 0 | 121 | 283 | 23% | store `--threads 3` |
| 8 | `steady` | 30,000 | 12 | 30,045 | 23 | 100 | 0 | 95 | 164 | 48% | store `--threads 3` |
| 8 | `steady` | 40,000 | 12 | 39,951 | 33 | 69 | 0 | 82 | 136 | 20% | store `--threads 3` |
| 8 | `steady` | 50,000 | 12 | 49,886 | 47 | 128 | 0 | 72 | 123 | 15% | store `--threads 3` |
| 8 | `steady` | 40,000 | 60 | 39,966 | 43 | 139 | 0 | 85 | 136 | 17% | store `--threads 3`, books balanced |
| 8 | `steady` | 40,000 | 12 | 39,992 | 34 | 80 | 0 | 89 | 151 | 13% |  |
| 8 | `steady` | 50,000 | 12 | 49,902 | 50 | 127 | 0 | 79 | 169 | 8% |  |
| 8 | `steady` | 60,000 | 12 | 59,865 | 84 | 553 | 0 | 74 | 111 | 17% |  |
| 8 | `steady` | 70,000 | 12 | 67,168 | 111 | 9,372 | 2,650 | 69 | 106 | 14% |  |
| 32 | `steady` | 43,000 | 12 | 42,962 | 54 | 146 | 0 | 182 | 126 | 49% | store `--threads 3` |
| 32 | `steady` | 60,000 | 12 | 59,769 | 81 | 209 | 0 | 141 | 138 | 46% | store `--threads 3` |
| 32 | `steady` | 80,000 | 12 | 79,421 | 134 | 338 | 0 | 117 | 93 | 50% | store `--threads 3` |
| 32 | `steady` | 100,000 | 12 | 82,787 | 1,163 | ∞ | 27,386 | 146 | 134 | 37% | store `--threads 3` |
| 32 | `steady` | 60,000 | 12 | 59,818 | 93 | 220 | 0 | 150 | 109 | 21% | store `--threads 3` |
| 32 | `steady` | 60,000 | 12 | 60,034 | 78 | 182 | 0 | 149 | 105 | 24% | store `--threads 3` |
| 32 | `steady` | 43,000 | 12 | 43,012 | 41 | 86 | 0 | 191 | 137 | 32% |  |
| 32 | `steady` | 60,000 | 12 | 60,049 | 56 | 107 | 0 | 146 | 144 | 22% |  |
| 32 | `steady` | 80,000 | 12 | 79,761 | 62 | 132 | 0 | 124 | 100 | 36% |  |
| 32 | `steady` | 100,000 | 12 | 99,470 | 122 | 278 | 0 | 107 | 114 | 35% |  |
| 32 | `steady` | 80,000 | 60 | 79,855 | 71 | 172 | 0 | 126 | 118 | 36% |  |
| 64 | `steady` | 60,000 | 12 | 59,890 | 51 | 124 | 0 | 289 | 219 | 47% |  |
| 64 | `steady` | 100,000 | 12 | 99,844 | 59 | 121 | 0 | 201 | 147 | 45% |  |
| 64 | `steady` | 130,000 | 12 | 129,613 | 74 | 176 | 0 | 160 | 134 | 41% |  |
| 64 | `steady` | 130,000 | 60 | 129,753 | 73 | 179 | 0 | 159 | 139 | 44% |  |
| 100 | `steady` | 40,000 | 12 | 39,958 | 53 | 118 | 0 | 328 | 181 | 25% |  |
| 100 | `steady` | 60,000 | 12 | 60,025 | 72 | 157 | 0 | 228 | 146 | 33% |  |
| 100 | `steady` | 80,000 | 12 | 79,888 | 85 | 190 | 0 | 179 | 119 | 30% |  |
| 100 | `steady` | 100,000 | 12 | 99,592 | 113 | 307 | 0 | 147 | 107 | 20% |  |
| 100 | `steady` | 80,000 | 60 | 79,899 | 91 | 247 | 0 | 173 | 135 | 30% |  |
| 100 | `steady` | 40,000 | 12 | 39,997 | 68 | 159 | 0 | 295 | 181 | 45% | plain |
| 100 | `steady` | 60,000 | 12 | 58,403 | 83 | 5,407 | 1,095 | 224 | 172 | 38% | plain |
| 100 | `steady` | 80,000 | 12 | 73,261 | 111 | ∞ | 23,518 | 188 | 124 | 31% | plain |
| 100 | `steady` | 60,000 | 60 | 59,915 | 89 | 234 | 0 | 222 | 183 | 39% |  |
| 100 | `hot-promo` | 30,000 | 40 | 30,425 | 90 | ∞ | 136,797 | 375 | 254 | 45% | plain |
| 269 | `steady` | 30,000 | 12 | 30,041 | 68 | 186 | 0 | 950 | 309 | 49% |  |
| 269 | `steady` | 60,000 | 12 | 60,057 | 108 | 272 | 0 | 567 | 177 | 46% |  |
| 300 | `steady` | 40,000 | 12 | 40,064 | 95 | 224 | 0 | 854 | 243 | 51% |  |
| 300 | `steady` | 80,000 | 12 | 79,838 | 157 | 346 | 0 | 501 | 149 | 50% |  |
| 300 | `steady` | 120,000 | 12 | 121,497 | 301 | 823 | 0 | 338 | 129 | 48% |  |
| 300 | `steady` | 80,000 | 60 | 79,894 | 166 | 385 | 0 | 486 | 159 | 22% |  |
| 300 | `hot-promo` | 50,000 | 30 | 54,828 | 128 | 356 | 0 | 658 | 197 | 28% |  |
| 300 | `storm-wake` | 50,000 | 40 | 49,793 | 157 | 729 | 0 | 704 | 244 | 23% |  |
| 300 | `storm-reroute` | 50,000 | 40 | 49,889 | 125 | 320 | 0 | 701 | 212 | 30% |  |
| 300 | `steady` | 40,000 | 15 | 39,966 | 74 | 162 | 0 | 703 | 264 | 22% | plain |
| 300 | `hot-promo` | 20,000 | 25 | 22,062 | 48 | 1,499 | 0 | 991 | 440 | 37% | plain, a pause |
| 300 | `hot-promo` | 20,000 | 20 | 24,956 | 38 | 93 | 0 | 880 | 356 | 43% | plain |
| 300 | `steady` | 60,000 | 12 | 59,828 | 81 | 161 | 0 | 527 | 180 | 26% | plain |
| 300 | `steady` | 80,000 | 12 | 79,672 | 115 | 234 | 0 | 432 | 156 | 49% | plain |
| 300 | `steady` | 80,000 | 45 | 77,459 | 121 | ∞ | 33,455 |  |  | 32% | plain, books balanced, kills |

## The third attempt

At `59b55cc`. We planned for 136 machines, and no more than 32 could be had: 20 for the sizes up to 100 workers, and 12 more for 300. What we learned:

- **300 workers hold 140,000 a second, where they held 80,000**, on other machines. A settle cost them 321 µs at that rate, and 751 at 50,000.
- **They still collapse, through a loop that we had not seen.** [The mending](hundreds-of-workers.md) dealt with workers being taken for lost, and only 84 of the 1,712
  tenures that ended in two overloads had that cause. The rest were ended by their own workers, for a [wrong forecast](new-keys.md). We had expected those only when a
  leader changes. On the 16 workers that we looked at, a claim was repeated about four times for each wrong forecast. We suspect that each ended tenure adds a recovery and cold
  claims to a store that is already late, and have not shown it. Nor have we found what makes the forecasts wrong. It is the first thing to look for.
- **One record group a node is too few where workers are few.** We chose it to save calls at 300 workers. On 16 workers, a node's busiest Raft thread was 75 to 84% busy
  while its machine had cores to spare. With two groups a node, and four times the cache, 8 workers held the 80,000 that they had twice failed to.
- **The tail has a beat.** With caches of 4 GiB, a second's p99 rose two to five times for a second or two, every 10 to 25 s. With 1 GiB on 100 workers it rose less, about
  every 5 s. We suspect the store's flushes. That is why we state a bound of 400 ms, and not 200 as before.

Not run: 300 workers on 100 machines, 400,000 a second, three runs of each figure, all 42 million accounts, `paused-owner` itself, and `verify` with faults or at peak load.

### Every run at `59b55cc`

With counters unless it says plain, in the order run for each size. The last five had a new cluster. Waits are the slower generator's, and steal is that of the worst machine,
over the whole run. The 16 workers had 6 machines and 4 of the store's. Up to 16 workers, two clusters were measured at once, on separate machines.

| Workers | Scenario | Offered | Seconds | Settles a second | p50 ms | p99 ms | Unanswered | Workers' µs | Store's µs | Most steal | Also |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 8 | `steady` | 20,000 | 12 | 20,012 | 17 | 32 | 0 | 185 | 255 | 31% | one record group a node |
| 8 | `steady` | 40,000 | 12 | 40,116 | 21 | 56 | 0 | 117 | 107 | 23% | one record group a node |
| 8 | `steady` | 60,000 | 12 | 59,935 | 20 | 47 | 0 | 95 | 89 | 13% | one record group a node |
| 8 | `steady` | 80,000 | 12 | 79,924 | 42 | 102 | 0 | 81 | 99 | 28% | one record group a node |
| 8 | `steady` | 100,000 | 12 | 93,072 | 111 | 9,765 | 10,680 | 73 | 86 | 19% | one record group a node |
| 8 | `steady` | 80,000 | 60 | 77,621 | 45 | 3,899 | 6,724 | 82 | 98 | 14% | one record group a node |
| 8 | `steady` | 80,000 | 60 | 49,549 | 4,145 | ∞ | 1,511,702 | 86 | 144 | 22% | one record group a node |
| 8 | `steady` | 80,000 | 60 | 79,939 | 38 | 248 | 0 | 82 | 85 | 18% | 4 GiB caches, books balanced |
| 8 | `steady` | 65,000 | 60 | 64,979 | 36 | 213 | 0 | 90 | 109 | 14% | 4 GiB caches, books balanced |
| 16 | `steady` | 40,000 | 12 | 39,999 | 30 | 77 | 0 | 165 | 162 | 21% | one record group a node |
| 16 | `steady` | 60,000 | 12 | 60,009 | 39 | 99 | 0 | 123 | 171 | 16% | one record group a node |
| 16 | `steady` | 80,000 | 12 | 80,104 | 50 | 132 | 0 | 107 | 104 | 12% | one record group a node |
| 16 | `steady` | 100,000 | 12 | 99,901 | 146 | 416 | 0 | 91 | 107 | 9% | one record group a node |
| 16 | `steady` | 120,000 | 12 | 104,519 | 295 | ∞ | 82,548 | 77 | 113 | 7% | one record group a node |
| 16 | `steady` | 80,000 | 60 | 79,878 | 77 | 193 | 0 | 98 | 132 | 12% | one record group a node |
| 16 | `steady` | 80,000 | 60 | 77,425 | 162 | ∞ | 70,975 | 101 | 139 | 12% | one record group a node |
| 32 | `steady` | 60,000 | 12 | 59,906 | 45 | 118 | 0 | 216 | 164 | 40% | 4 GiB caches |
| 32 | `steady` | 100,000 | 12 | 99,853 | 65 | 270 | 0 | 149 | 131 | 38% | 4 GiB caches |
| 32 | `steady` | 130,000 | 12 | 129,705 | 71 | 303 | 0 | 128 | 109 | 34% | 4 GiB caches |
| 32 | `steady` | 160,000 | 12 | 160,900 | 81 | 190 | 0 | 115 | 88 | 36% | 4 GiB caches |
| 32 | `steady` | 190,000 | 12 | 184,754 | 130 | 6,455 | 4,740 | 103 | 91 | 43% | 4 GiB caches |
| 32 | `steady` | 140,000 | 60 | 139,786 | 77 | 387 | 0 | 127 | 120 | 29% | 4 GiB caches |
| 32 | `steady` | 110,000 | 60 | 109,746 | 57 | 218 | 0 | 151 | 126 | 35% | 4 GiB caches |
| 100 | `steady` | 60,000 | 12 | 59,851 | 67 | 157 | 0 | 359 | 197 | 24% | |
| 100 | `steady` | 100,000 | 12 | 99,912 | 74 | 188 | 0 | 232 | 138 | 41% | |
| 100 | `steady` | 130,000 | 12 | 130,574 | 106 | 326 | 0 | 186 | 146 | 45% | |
| 100 | `steady` | 160,000 | 12 | 161,472 | 102 | 342 | 0 | 161 | 105 | 36% | |
| 100 | `steady` | 140,000 | 60 | 139,677 | 120 | 354 | 0 | 180 | 132 | 40% | |
| 300 | `steady` | 50,000 | 12 | 49,905 | 68 | 163 | 0 | 751 | 296 | 40% | |
| 300 | `steady` | 90,000 | 12 | 90,093 | 81 | 181 | 0 | 468 | 179 | 16% | |
| 300 | `steady` | 130,000 | 12 | 129,888 | 106 | 264 | 0 | 340 | 143 | 39% | |
| 300 | `steady` | 170,000 | 12 | 167,708 | 171 | 549 | 0 | 271 | 143 | 22% | |
| 300 | `steady` | 210,000 | 12 | 16,456 | ∞ | ∞ | 2,206,566 | 3,133 | 1,247 | 24% | |
| 300 | `steady` | 140,000 | 60 | 139,827 | 124 | 311 | 0 | 321 | 152 | 24% | |
| 300 | `overload` | 140,000 | 60 | 34,246 | ∞ | ∞ | 8,441,108 | 1,230 | 771 | 18% | |
| 300 | `steady` | 70,000 | 8 | 69,878 | 92 | 195 | 0 | 558 | 248 | 25% | books balanced |
| 300 | `hot-promo` | 40,000 | 25 | 44,902 | 49 | 2,425 | 0 | 626 | 376 | 35% | plain, a pause |
| 300 | `hot-promo` | 40,000 | 60 | 44,911 | 42 | 116 | 0 | 602 | 330 | 21% | plain |
| 300 | `storm-wake` | 70,000 | 120 | 69,840 | 100 | 322 | 0 | 534 | 259 | 38% | |
| 300 | `storm-reroute` | 70,000 | 120 | 69,824 | 92 | 254 | 0 | 526 | 262 | 41% | |
| 300 | `steady` | 70,000 | 12 | 69,930 | 64 | 165 | 0 | 486 | 245 | 41% | plain |
| 300 | `steady` | 100,000 | 12 | 100,013 | 73 | 185 | 0 | 371 | 202 | 27% | plain |
| 300 | `steady` | 120,000 | 12 | 109,699 | 111 | ∞ | 50,892 | 335 | 204 | 31% | plain |
| 300 | `steady` | 70,000 | 6 | 69,729 | 93 | 248 | 0 | 585 | 236 | 31% | |
| 300 | `steady` | 140,000 | 60 | 139,816 | 141 | 401 | 0 | 304 | 143 | 22% | |
| 300 | `steady` | 140,000 | 55 | 139,818 | 152 | 410 | 0 | 300 | 143 | 21% | kills, books balanced |
| 300 | `steady` | 100,000 | 60 | 99,998 | 81 | 3,080 | 4,459 | 373 | 194 | 26% | plain |
| 300 | `steady` | 140,000 | 60 | 135,589 | 138 | 6,947 | 31,342 | 321 | 156 | 14% | |

### Power loss and partitions

Measured at `59b55cc`. Three store machines, four workers on two more, and the checker on a sixth, all of 6 cores. The
hosts took up to 17% of a machine's CPU. A loss of power kills the programs without closing their connections, and drops
what was not synced. Each store node came back without its marker, as after a reboot.

```sh
leaseflow verify --url http://a:7400,http://a:7402,http://b:7400,http://b:7402 --seconds 245
```

This loss of power keeps direct writes, which the log uses, so by itself it could not show a missing sync of the log. So three
clusters shared the machines, and met the same 17 faults. In two of them, a small library of ours was preloaded into the store nodes.

| The log | Seed | Commits | Found |
|---|---|---|---|
| As it is | 373303922 | 169,476 | **All five promises kept** |
| Through the page cache: the library clears `O_DIRECT` | 1310628308 | 169,923 | **All five promises kept** |
| The same, and the library skips the log's `fdatasync` | 246252007 | 26,405 | Failed, as it should |

The third shows that these faults do drop a log that is not synced. Once all three of its nodes had lost power together, they
panicked inside openraft and never served again, and `verify` reported promise 5 broken. In the other two, every id reached a final outcome.

| Fault | Lasted | Longest wait, s: as it is | Through the cache |
|---|---|---|---|
| One store machine loses power | 4 s | 0.52 | 0.53 |
| Two do | 4 s | 5.01 | 4.84 |
| All three do | 3 s | 4.23 | 4.30 |
| A worker machine does | 4 s | 5.14 | 5.09 |
| All five machines do | 4 s | 15.30 | 15.30 |
| A store machine is cut off: fully, outwards, inwards | 6 s | 0.56, 0.56, 0.55 | 0.50, 0.55, 0.53 |
| A worker machine is cut off: fully, outwards, with a store machine | 6 s | 7.19, 7.21, 7.39 | 7.23, 7.20, 7.39 |
| With disks capped at 2,000 operations a second, one store machine loses power | 3 s | 0.87 | 0.85 |
| With that cap, two do | 3 s | 6.23 | 6.36 |
| With that cap all three do, three times | 3 s | 5.75, 5.55, 5.58 | 5.79, 5.96, 5.58 |
| With that cap, a worker machine does | 3 s | 15.24 | 15.25 |

The waits include requests sent to the faulted workers, so they do not time a takeover. The two of 15 s are
[the checker's own](restarts.md#two-waits-of-15-s).

### 1.49 billion keys

Eight machines of 6 cores, each with a store node, a worker and about 31 GiB of disk. Caches were 1 GiB on
each store node and 256 MiB on each worker. The keys were 42 million accounts, and 1,444 million such as
`{"key":"receipt:1937167e168d9372","value":{"cents":4433}}`, in random order. Those are far smaller than real receipts.

```sh
make-lines | leaseflow import - --url http://localhost:7400 --parallel 32    # six to eight side by side, with 16 to 48
leaseflow bench steady --url http://a:7400 --books main --scale 1 --rate 45000 --answers-only
```

| | |
|---|---|
| Import | 1,444 million keys in 1,538 s: **939,000 a second**, falling from about 1,120,000 to 820,000. None failed. |
| Tables, once merged | 13.75 GiB on a node, which is 13 times its cache, and **26.5 bytes a key** in each replica |
| Memory, at most | 2.2 to 2.7 GiB for a store node, and 268 MiB for a worker |
| A store node's restart to `/readyz`, under load, with the page cache dropped | **1.7 and 1.2 s** after SIGTERM, **1.7 and 1.1 s** after SIGKILL |

For `steady`, on plain `get` and `put`, another program held all but 3.5 GiB of each machine's spare memory, so that the page cache
could not hold the tables. The generator ran on one of the eight. Each row is one run, in this order, and the second began
about 20 s after the import. Every request was answered, and each answer was checked, but the books were not read.

| Keys | Seconds | Settles a second | p50 ms | p99 ms | Store's µs | Most steal | Also |
|---|---|---|---|---|---|---|---|
| 42 million | 20 | 19,966 | 30 | 70 | 537 | 18% | Before the import, with all the memory |
| 1,486 million | 60 | 19,997 | 60 | 176 | 866 | 50% | |
| 1,486 million | 60 | 30,007 | 78 | 258 | 568 | 59% | |
| 1,486 million | 60 | **44,944** | 52 | **135** | 413 | 13% | No higher rate was tried. |
| 1,486 million | 140 | 9,981 | 48 | 160 | | 54% | With the four restarts, and six kills of a ninth worker. The longest wait was 516 ms. |

**We stopped for lack of time, with about half of each disk free once it was merged.** But merges fall behind an import on a slow machine.
Six nodes' tables peaked at 16 to 18.5 GiB, and those of the two slowest at 24.7 and 26.1, although we had stopped those two machines' own
importers. One had 4.1 GiB left. So **during a long import, still allow twice the tables' size.**

#### Recovering a worker

We gave a worker its keys by importing them through it, sent it SIGKILL, and timed a read of one of them at another worker.

| Cluster | ms, holding about 1,000 keys | Holding 1,000,000 |
|---|---|---|
| One idle 8-core machine, alternately, with 18 s of steal | 351, 127, 358 | 313, 261, 138 |
| These eight machines, early in the import | 454 | 561 |
| These eight, with 1,486 million keys, at 10,000 settles a second | 254 to 581, in nine kills | Not measured |

**The time does not grow with the keys**, within this spread. Four of those nine kills were meant to have a million keys or two, but
the worker had already let the new keys go. So on the one machine each key was imported twice. The worker's journal was short in every case, at 54 kB or less.

## A log that could not be opened

An hour of faults at `88da7a1`, with seed 184516298, **failed at its 45th fault**, after 615 s. Promises 1 to 4
were kept, over 477,022 commits. Promise 5 was not, since a store node never became ready again.

The fault had damaged the last batch of a log file that was not the newest. raft-engine takes a broken
last batch for a torn write, in any file, and cuts it off. But it opens the older files only to read, so that
failed with `EINVAL`. We took this for trouble that passes, like a full disk, and tried again for ever.
Now it is damage, and the node sets its folder aside and copies from its peers.

Earlier in that run the checker itself ran out of its 20,000 open files, and reported three workers dead
because it could not look at them. [That is fixed too](verify.md#the-checkers-own-files), and so is
[other damage of the same kind](damaged-disks.md).
