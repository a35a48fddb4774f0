# Separate machines

One machine cannot lose power under a single node, drop packets, or hold 300 workers. So we
rented virtual machines, of 8 cores and 32 GiB unless we say otherwise. In short: **no wrong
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

## Not run

300 workers on 100 machines, and 400,000 a second: we never had more than 45 machines for a cluster.
`paused-owner`, which needs a cluster that `bench` started itself. Hot keys, storms and kills at 300
workers. Anything near 2 billion keys. Nothing here is extrapolated.
