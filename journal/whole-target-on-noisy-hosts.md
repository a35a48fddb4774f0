# The whole target on noisy hosts

**The questions**, which only many machines can answer. Why do [hot keys overload their holders](where-the-time-goes.md) at full size? Is a full archive restored in 15 minutes? And with those and the work on [links](late-links.md) and [failover](failover-path.md), is the target met?

[The first has six answers](hot-keys-in-a-crowd.md). The second is yes. **The third is no, by far.** No answer was wrong, and the books balanced both times that they were read.

Every figure is from one run of an incremental build, secured, on 2 billion keys. The hosts were noisier than before. Several machines at any time had 40 to 70% of their CPU stolen, and which ones kept changing. Each packet also passes through a tunnel on the machine's own cores.

## The first cluster

It had 30 store machines and 30 for workers, all of 6 cores. Later, 30 more of 4 cores took half the workers.

| Run, at 400,000 a second | Build | Unanswered |
|---|---|---|
| Calm, for 40 s | `638abec9` | 29% |
| A zone is killed, on 60 machines of workers | The same, with `--split-rate 1500` and more shedding | 32% |
| The same with the archive off | With five of the six fixes | 21%. Before the kill, 1% of requests were refused. |

| Bulk work | Took | Before |
|---|---|---|
| Loading the keys | 466 s | 366 s |
| The base | 529 s | 415 s |
| **A restore through 300 workers** | **584 s**: 206 to check, and 378 to load | |
| Reading its books: 42 million accounts and 1.05 billion receipts | 109 to 481 s, by each generator's stolen CPU | 315 s |

The restore was onto the same machines, emptied. Its program was built between two commits, with a first form of `93aa6807`. The audit held every account against the receipts, but could not know that the log's last ones were there.

## The second cluster

It had 30 store machines of 6 cores, 60 of 4 for workers, 16 for generators and 20 for MinIO, with no flags.
**Its base was never finished.** One page was [spoiled by a second copy](bugs/r4-broken-off-copy-spoils-an-object.md), so the scan began again after ten minutes. Then calls to MinIO went unanswered, for a reason that we did not find, and we turned the archive off. So the work on [its lag](archive-lag.md) is unproved at this size.

| Run of `25e4cd79` or `fcdac52b` | Rate | Seconds | Unanswered | Seen |
|---|---|---|---|---|
| Calm, beside the archive's scan | 400,000 | 60 | 4.2% | |
| Calm | 400,000 | 150 | 19% | Waits swung between 130 and 780 ms. 82 live workers were fenced at once. |
| A zone is killed | 400,000 | 90 | 46% | Overloaded before it. New record leaders granted after 11 to 26 s, since live workers' resends took 7 to 23. |
| A zone is silenced | 400,000 | 90 | 57% | Overloaded before it too |
| A zone is killed | 200,000 | 60 | 7.1% | Normal after 11 s, and not after its return |
| Calm | 200,000 | 60 | **None** | p50 55 ms. The worst generator's p99 was 758. The books were read after this. |
| `hot-promo` | 200,000 | 45 | 0.4% | Bystanders' p99 was 8.7 s. The lease never moved. |
| `storm-reroute` | 200,000 | 45 | 0.3% | |
| `storm-wake` | 200,000 | 45 | 7.9% | |

Not run: 30 minutes, a paused owner, and a million a second.

### Had we made it worse?

Four builds ran in this order, each for 40 s at 400,000, after a restart of every node.

| Build | Committed a second | Unanswered |
|---|---|---|
| The latest with [a beat that follows congestion](packets.md), before the last fix of the archive | 228,000 | 43% |
| With five of the fixes for hot keys, and before those of links and failover | 136,000 | 66% |
| `fcdac52b` | 249,000 | 35% |
| `638abec9` | 196,000 | 48% |

The latest was best, and the longer beat showed no gain, so it stays out. But the second row's build had refused only 1% on the first cluster, so the noise is as large as these differences.
The builds fail differently. `638abec9` refuses its excess, leaves the machines 38% idle, and sends few messages between workers. The latest takes more in, and then 100,000 to 150,000 requests a second time out. It also had 139 live workers fenced, where `638abec9` had none.

### Where the time goes

For `25e4cd79` at 400,000 and `fcdac52b` at 200,000, both calm. Shares are of all cores of the store's machines / the workers'.

| Offered | Queue | Gather | Run | Commit | Idle | Stolen | Round trip, p50 and p99 | µs an answer: store, workers, tunnels |
|---|---|---|---|---|---|---|---|---|
| 200,000 | 4 ms | 48 | 1 | 21 | 40 / 42% | 11 / 14% | 4 and 50 ms | 225, 297, about 490 |
| 400,000 | 249 ms | 236 | 2 | 33 | 31 / 25% | 11 / 12% | 8 and 110 ms | 169, 216, about 300 |

The limit for a request is about 8 ms. The workers' network threads took 282 of their 297 µs. Half the load takes 70% of the CPU, because most packets follow the beat and not the rate.

## What stands in the way

Most important first. The counts are measured, and the links between them are our reading.

1. **A timeout makes more work.** An attempt that times out goes to another worker, chosen at random. That one must ask for the id and the keys, and then forward. Messages between workers rose from 85,000 a second to 300,000, and stayed there for tens of seconds.
   The higher floors of room turned refusals, which are cheap, into such timeouts. A job that has gathered for long should perhaps be refused, and a retry should go to the same worker while that answers.
2. **A starved worker keeps its keys**, and is sent as much as any other. Others wait for it, for hot keys and for cold ones that it has yet to write back. Shedding goes by runs a second, and it has few.
3. **One starved store node can fence dozens of workers.** After its groups changed leader, 39 were fenced as stalled and 37 as awaited. Their recoveries then add to the load.
4. **A new record leader waits for every live worker's resend**, which takes longest just when the cluster is full. Fencing the journals would end that, and is not built.
5. **Three hundred thin workers are the wrong shape.** A settle costs them seven times what it costs six.
6. **A base takes nine minutes, and begins again if one page is lost.** Scanning only that shard again would do.
