# Where the time goes

[Later runs](whole-target-on-noisy-hosts.md) follow this one up.

**The questions**, which one machine cannot answer, since a crowd there shares its cores and has no network.

1. With default settings, do 300 workers on 2 billion keys now hold 400,000 settles a second through the loss and return of a zone? **No.** They leave 1.8% unanswered with no fault.
2. In each phase, how far are we from the hardware's limit, and is the rest computing, sending, disk or waiting? Bulk work takes 2 to 5 times the limit, and a request 7 times. Most of it is waiting.
3. What gives way first when the load is pushed? The few workers that hold hot keys, while every kind of machine is a quarter idle or more.

No answer was wrong, and the books balanced.

## The machines

A release build of `93b06cda`, run by [`tools/machines`](../docs/reference/many-machines.md), at the full size. **Every figure is from one run.** The changes that came after that commit were not measured here.

| For | Virtual machines | Flags |
|---|---|---|
| The store: 60 record groups and 10 journal groups, by default | 30 of 6 cores | `--threads 4 --cache-mib 10240` |
| Workers, ten on each | 30 of 6 | `--slow-ms 150`, which only logs |
| Generators, with the mended benchmark | 10 of 6 | `--scale 1 --old-receipts 980000000 --id-window 300 --hot-rate 5000 --senders 4` |
| MinIO, in sets of four with one for parity | 20 of 2 | |

The store's two flags had to be guessed, since its defaults of 2 threads and 512 MiB do not follow the machine. All was secured. There were three zones, with no delay added.

- **Every packet passes through a tunnel** on the machine's own cores. At 400,000 a second that took a quarter of them, or about 70 µs for each packet sent.
- **The round trip** was 1.8 ms at p50 and 20 at p99 during bulk work. While settling it was 6.4 and 56 from the workers' machines, with a mean of 10. A sync took 0.66 ms.
- **The hosts stole** 6% of the median worker machine's CPU while settling, 22% at the 90th percentile, and 56% of the worst's. For the store that was 4, 16 and 20%.
- **Settling did not meet all 2 billion keys.** The base took longer than the id window, and a node's tables fell from 12.3 GB to 5.8 before the load began. We take that to be the old ids expiring, which leaves about a billion keys.

## The table

Shares are of all cores of the live store machines / worker machines, up to the 90% mark, or over the whole phase if it has none. *Computing* is the nodes' processes, their system calls included, and *sending* is the tunnel.
*Disk* is cores that waited for it. No kind of machine had its disks busy for a third of the time. Limits for bulk work divide its bytes by 182 MiB/s, the most that any machine was seen to receive in a second.

| Phase | Took | Limit, and how it is counted | Half / 90% / last | Computing | Sending | Disk | Stolen | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| **Load** 2 billion keys | 366 s | 114 s: each store node receives 20.2 GiB | Generators: 323 / 337 / 344 s. Accounts took the rest. | 38 / 9% | 15 / 9% | 2 / 0% | 5 / 7% | 41 / 75%: each generator has 16 batches out, and a batch needs every group | Slower machines. The last two had 9 and 12% stolen, against a median of 1. |
| **Base** of the archive | 415 s | 89 s: each of MinIO's machines receives 15.8 GiB | Store nodes had sent 98%: 314 / 377 / 388 s | 18 / 6% | 12 / 7% | 1 / 0% | 6 / 8% | 63 / 78%: each group is one stream of round trips | Waiting for others. The last store nodes were 60 to 70% idle, and MinIO's last machine 13%. |
| **Settling** 400,000 a second for 150 s | 393,000 a second, and 1.8% unanswered. p50 61 ms. | 8 ms: four idle round trips and a sync. At this cost the cores would do 640,000 a second. | Worker machines' mean waits: 67 / 129 / 231 ms | 28 / 37% | 25 / 24% | 1 / 0% | 6 / 10% | 42 / 31%: round trips, as [below](#a-single-request) | A slower machine, and more work. The last had 56% stolen, and the third last held the hottest promo. |
| **A zone is killed**, for 50 s | Never normal. 6.6% of 150 s unanswered. | Under 0.1 s: closed ports show at once, and an election is two round trips | New record leaders served: 2.6 / 4.9 / 5.6 s. Recoveries: 5 / 6 / 6 s. Machines normal: none. | 36 / 49% | 24 / 26% | 2 / 0% | 8 / 8% | 34 / 19%: for 1 s to judge the nodes dead, then for every worker to resend, then for hot keys' holders | Waiting for others: a leader needs all 300 workers |
| **It returns** | Every group whole after 44 s | 8 s: a node missed at most 1.5 GiB | Store nodes ready: 15 / 18 / 37 s. Leaders back: 22 / 40 / 43 s. | 34 / 37% | 23 / 25% | 1 / 0% | 9 / 8% | 35 / 32%: for hot keys' holders still | A slower machine, with 53% stolen |
| **A zone is silenced**, for 40 s | Never normal. 17% of 120 s unanswered. | 0.6 s: the half second of silence that fences a zone, and an election | Leaders: 3.4 / 6.1 / 8.1 s. Recoveries: 8 / 8 / 9 s. Machines normal: none. | 37 / 51% | 24 / 26% | 2 / 0% | 6 / 7% | 33 / 17%: the same | The same. Eight live workers were fenced too. |
| **It returns** | Its workers ready after 8 s. Not normal within 60. | Under 1 s, for workers | Its workers began tenures: 0.9 / 1.8 / 7.4 s | 33 / 40% | 23 / 26% | 1 / 0% | 5 / 6% | 39 / 30%: the same | A fault: the last were fenced after the return |
| **Audit** of 1.16 billion receipts | 315 s | 132 s: each generator receives 23.5 GiB | Generators: 216 / 253 / 301 s | 18 / 8% | 13 / 9% | 1 / 0% | 6 / 7% | 61 / 75%: 40 streams of round trips | A slower machine. The last worker machine to send had 38% stolen, and the generator itself none. |

The killed zone had been restarted about a minute before, with no load, so its workers began that run cold. Neither run was calm before its fault: some requests were already going unanswered. The books were read once, after the silent zone, and that run's 44.8 million receipts were held against their answers.
The counts and times are measured. What bulk work waits for, and what links a slow machine to a late one, are our reading of them.

### A single request

Means in ms, as the workers timed them. Workers keep no histogram for each stage, so the slowest are those over `--slow-ms 150`, which were more than 1%. A client's retries are not in these stages.

| Requests | Queue | Gather | Run | Commit | As clients saw them |
|---|---|---|---|---|---|
| All, in the whole 150 s | 14 | 43 | 1.2 | 25 | p50 61 |
| Their slowest 7.3% | 281 | 187 | 4.1 | 54 | p99 unanswered |
| All, in the last 30 s, once hot keys had settled | 2.3 | 32 | 1.0 | 21 | p50 55 |
| Their slowest 3.1% | 75 | 129 | 4.5 | 42 | The worst second's p99 was 725 |

So a settled request runs for 1 ms, and waits for about five mean round trips: three to gather, and two to commit.

A settle took 168 µs in workers, 155 of them on the network thread. It took 124 in the store: 40 for claims, 31 for records' Raft and 19 for journals'. The tunnels took 220 more. It made 3.7 claims, about 3 calls to the store, and 0.14 appends.

## Pushing it

Each row is on the same machines, in this order. Workers were restarted before the first, second and fifth, and 210 were added before the last. p50 is the median generator's, and p99 the worst's.

| Workers | Load | Seconds | Committed a second | Unanswered | p50 / p99 ms | µs: workers, store |
|---|---|---|---|---|---|---|
| 300, with `--split-rate 1500` | 400,000 | 60 | 398,000 | 0.15% | 66 / up to 9,200, and 214 in the last 10 s | 165, 123 |
| 300 | `storm-wake` | 60 | 377,000 | 3.9%, some before the storm | 67 / ∞ | |
| 300 | `storm-reroute` | 60 | 399,000 | 1,706 requests | 64 / 307 | |
| 300 | 700,000 | 25 | 658,000 | 4.9% | 122 / ∞ | 119, 96 |
| 90 | 400,000 | 60 | 400,000 | **None** | 54 / 582 | 112, 131 |
| 90 | 700,000 | 25 | 648,000 | 4.0% | 92 / ∞ | |
| 90 | 1,000,000 | 20 | 841,000 | 10% | 132 / ∞ | 82, 79 |
| 300 | `paused-owner` | 42 | | 9.8% | 79 / ∞ | |

The last four ran beside the scan for a new base. We had killed the workers while the archive was over a minute behind, which made a gap. The benchmark waits for a base, which may be why an earlier run "waited 7 minutes to begin".

**The paused owner** took two tries. In the first, the promo's lease moved between the generators' look and the script's, and the benchmark rightly refused the run. In the second, seven generators confirmed a pause of 2.7 s, and the row is theirs.
The other three had seen other holders. The promo was served again after 10.9 s. No answer showed it overdrawn, but the books were not read.

## The rehearsal, at a tenth

The same source in an incremental build, on 3 store machines and 30 workers, with 200 million keys and 40,000 a second. One worker machine had 64% stolen. The books balanced.

| Run | Unanswered | Found |
|---|---|---|
| Calm | 0 | p50 33 ms and p99 225, for 159 µs in workers and 133 in the store |
| A zone is killed, and then silenced | 0 | Workers refused work for 8 s, and for 10 s |
| `hot-promo` | 0 | p99 was 2.2 s for its rides, and 283 ms for others |
| `paused-owner`, confirmed | 1,342 | The promo was served again after 2.7 s |
| The two storms | 0 | The worst second was 1.4 and 2.3 times the worst before |
| 100,000 a second | 0 | p50 41 ms and p99 141 |

**The rehearsal did not predict the whole run.** At a tenth the hottest key has a tenth of the load, on a worker of the same size. It did show that the benchmark flattered a recovery:
it said 1.4 s for that silent zone, since waits that the fault had caught counted as the normal ones. The second before an event is now left out.

## What stands in the way

Most important first.

1. **Hot keys overload single workers, and placement takes minutes to end it.** The median worker ran 1,280 settles a second. The holder of the top promo ran 6,400, on 0.7 of a core, and refused up to 36,000 a second.
   From cold, requests went unanswered for 90 s. After a zone's loss, workers refused 30,000 to 190,000 a second to the end of the run, and leases moved three to seven times as often as when calm.
   A fixed `--split-rate` of 5,000 is four times a worker's share here. With 1,500, a twelfth as large a share went unanswered, and p99 was 214 ms after 50 s. The rate should follow the number of workers. That must be tried against [dense cities](dense-values.md).
2. **A slow machine keeps its hot keys.** A worker with 56% stolen held a city's fees, at 3,000 uses a second. It had shed a key once, and refused 12,500 a second, on 0.4 of a core.
3. **Packets set the round trip, and a request waits for five.** A worker machine sent 20,600 packets a second for 13,300 settles. Its tunnel's threads were queued for five cores' worth of time while 31% of its cores were idle.
   **We had guessed that fewer workers would send fewer. They do not:** with 90 a machine sent 32,000, though the new base's scan has a part in that. The store's machines are uneven too. The first twelve sent 17,000 to 31,000 packets a second, and most others 8,000 or 15,000.
4. **A new record leader waits for every worker.** Answers fell to an eighth for 2 s after either loss, and the last group served after 5.6 and 8.1 s. That is the backlog which sets off the first item.
5. **A loss breaks links between live workers.** From 5 to 18 s after the kill, 4,800 of them timed out, and p99 of the machines' round trip rose to 220 ms. With a silent zone it was 670 ms, and eight live workers were fenced.
6. **A settle costs 292 µs, against 150.** The cost is for messages, so it falls with the rate: 215 µs at 658,000 a second, and 161 at 841,000 on 90 workers.
7. **One stalled upload stops the archive's cuts.** The lag stayed under 5 s when calm, and reached 12 and 19 s with a lost zone. Later, three machines' calls to MinIO got no answer for 30 to 37 s, and it passed 80 s. An upload should be sent again far sooner.
8. **Bulk work has too few streams.** The base and the audit leave the store's machines over 60% idle.

Not run: 30 minutes without a break, `hot-promo` alone at full size, a million a second on 300 workers, and a restore of the archive.
