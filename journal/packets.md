# Where a crowd's packets go

## The problem

On [300 workers](where-the-time-goes.md) a settle cost 292 µs against a goal of 150, and the machines sent about three packets for it, at 70 µs each. **The goal is still missed**, and the changes here have not been timed on many machines.

## The count

We read each socket's counters twice with `ss`, and told connections apart by their rates and sizes. The first column is measured: three secured workers at 1,333 settles a second each, on 15 store nodes with 60 record groups and a call interval of 3 ms.
The second is arithmetic for 300 workers and 30 nodes. It comes to 1.26 million a second, about what those machines sent.

| Packets a second for one worker, both ways | Messages + bare acks | At full size, in all | Follows the beat |
|---|---|---|---|
| Clients' requests, and the answers | 1,054 + 354 | 1,050 | The answers |
| Claims to its gateway, and the replies | 431 + 97 | 950 | Yes |
| Its share of gateways' calls to leaders | | 750 | Yes |
| Write-backs: twice a second for each group | 242 + 242 | 480 | |
| Appends and trims | 420 + 21 | 380 | Yes |
| Other workers | 94 + 91 | 400 when calm | |
| Probes, pings of idle links, and renewals | 118 + 59 | 320 | |
| Its share of Raft, and of nodes' probes | | 200 | Journals' entries |

- **No kind is over a quarter**, but about half follow the beat.
- A link between workers carries messages one way, so each message has an ack of its own. From cold, when keys move most, those were over half of a worker machine's packets.
- A thin worker woke 0.6 times for each settle. Its profile is flat: the kernel has 22%, tokio 10%, the allocator 6%, and the store's client under 5%.

## What changed

- **Gateways avoid the nodes that lead journals.** A plain node sent 8,000 packets a second, a journal's leader 15,000, and a gateway 17,000 to 31,000. We take the last for nodes that were both. Not timed.
- **A poll no longer reads the first departed key of every group.** That one cache miss was 2.5% of a thin worker's samples. Not timed alone.
- **A store node's `--threads` and `--cache-mib` follow its machine.** On 6 cores and 24 GiB they are 4 and about 9,800, where we had guessed 4 and 10,240.

## A beat that follows congestion

This is built, and **is not in the tree**: the timings below are mixed, and it has not been tested with the latest changes to failover. It is `47ccdbca`.

Each process doubles its call interval, up to 8 ms, while its probes queue for longer than a beat. Turns, appends, entries and a gateway's writes follow it. [An earlier run](gateways.md#the-rivals) had shown that tunnels want a longer beat than a fast network does.
Today's rule even shortens the beat when a zone's workers are lost. "New" below has this and the changes above.

One 32-thread virtual machine, secured, with data in memory: 48 workers and 15 store nodes with 60 record groups and `--call-interval-ms 3`, offered 64,000 a second for 10 s. It has no network, so we made queues by taking cores away.
Each row is one pair of runs, old and then new in each cell. No answer was wrong, and the books were not read.

| Cores | Stolen | Committed a second | p50 / p99 ms | µs: workers + store | Packets a commit |
|---|---|---|---|---|---|
| 32 | 5%, 8% | 64,152, 63,680 | 27 / 119, **37 / 403** | 389, 369 | 4.0, 3.7 |
| 20 | Under 1% | 50,762, 52,785 | 504 / ∞, 322 / ∞ | 324, 308 | 3.7, 3.6 |
| 16 | Under 1% | 36,231, 43,385 | 1,065 / ∞, 537 / ∞ | 353, 293 | 4.8, 3.9 |
| 16 | Under 1% | 44,487, 53,158 | 524 / ∞, 232 / ∞ | 306, 243 | 4.4, 3.3 |

So a starved crowd commits 4 to 20% more. **The one pair that kept up had longer waits with the new code.** Its host stole more, and we cannot say how much of the difference that explains. A longer beat must add some, so repeat that pair on a quiet host. [On many machines](whole-target-on-noisy-hosts.md#had-we-made-it-worse) it showed no gain.

A store that is not crowded has no beat. In one pair of 8 s each, six workers at 200,000 a second had a p99 of 9.8 and then 8.6 ms, and [twelve thin ones](one-beat.md#how-it-was-measured) 12.2 and 11.6.

## What was not built

These verdicts are by arithmetic.

| Idea | Why not |
|---|---|
| Every node a gateway | Each gateway writes to every leader on each beat, however few clients it has. Eighteen more would add 200,000 to 400,000 packets a second. |
| Write-backs through the gateway | It saves a ninth at most. A write-back's session also checks what its worker has witnessed, and its bytes would queue ahead of claims. |
| Writing releases back twice as often | It adds 480 packets a second to a worker, and saves about 200. |
| Releases that ride with claims | [Tried before](one-beat.md#what-was-not-kept). The requests that it spared are about 4% of packets, and it needs a new rule of soft claims. |
| One Raft connection for each pair of nodes | Raft is under 5%, and few groups share a pair. |
| A gateway that replies once for each batch | A settle would wait for the slowest of 17 leaders, and not of four. |
| Fewer probes | They set how soon a silent zone is found. |

Next, we would have two workers share one connection, so that a reply carries its request's ack.
