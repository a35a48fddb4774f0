# Where the time goes on one machine

We wanted 300,000 settles a second within a p99 of 10 ms, with the archive on. **We missed that.** 100,000 is at about 10 ms, and 200,000 at 14 to 19 on a calm host.
No one thread is full at 200,000, and no setting that we tried was a sure gain.

The machines were idle AMD EPYC virtual machines of 32 hyperthreads and one disk, with six workers, three store nodes and the generator.
The program was an incremental release build of `93b06cda`. Figures are **single runs** of 5 to 20 s. Answers were checked, and the books were not read. So none includes sealing.

```sh
leaseflow bench steady --tls --archive --scale 0.1 --warm-up 4 --seconds 10 --rate 200000 --answers-only --json
```

## Beside the limit

| | Measured | The limit | How we counted it |
|---|---|---|---|
| A typical settle | 7.4 ms | 1.2 ms | Four round trips of 0.25 ms, for the client, the claim, the append and its replication, and one sync of 0.15. Those are the benchmark's floors, on the idle cluster. |
| The slowest 1% | From 13.8 ms | 1.8 ms | A settle whose key is at another worker waits for two more trips and a sync. |
| The most a second | 285,000, at a p99 of 2.3 s | 340,000 for this program | The busiest engine thread is 59% busy at 200,000. All 32 hyperthreads, at 95 µs a settle, give the same. |

So a wait is six times what the hardware needs, and the aim of twice is far off. The last row's limit is the program's, and not the hardware's: a workflow's own run is 1.4 µs.

## A request, by stage

In ms, from entering a worker until it is answered there.

| Run | p50 / p99 at the client | Requests | Queue | Gather | Run | Commit | Its longest stage |
|---|---|---|---|---|---|---|---|
| The command above | 7.4 / 13.8 | The mean | 0.7 | 1.2 | 0.5 | 4.3 | |
| | | Those over 14 ms | 0.9 | 6.3 | 0.5 | 8.1 | Commit in 55%, gather in 44% |
| The same on another machine, under `perf` | 9.3 / 19.3 | The middle tenth | 0.8 | 1.3 | 0.5 | 5.4 | Commit in all |
| | | The slowest 1% | 1.6 | 3.8 | 0.9 | 14.2 | Commit in 91%, gather in 9% |
| With no archive | 7.0 / 12.3 | The mean | 0.7 | 1.1 | 0.4 | 3.9 | |
| | | Those over 14 ms | 1.1 | 6.2 | 0.5 | 8.1 | Commit in 51%, gather in 48% |
| With all files in memory | 5.8 / 11.5 | The mean | 0.7 | 1.2 | 0.4 | 2.7 | |
| | | Those over 14 ms | 1.1 | 6.7 | 1.0 | 6.9 | Commit in 33%, gather in 64% |
| At 100,000 | 4.9 / 11.7 | The mean | 0.2 | 0.7 | 0.3 | 3.1 | |

The second run timed one request in 32, with a throwaway patch. The others' slow requests are from `--slow-ms 14`, which logs only each worker's first ten in a second.

## Each kind of thread

As a share of the time, averaged over the threads of that kind. CPU and waits for a core are from `/proc`, waits for the disk from sampling each thread's state, and the split of CPU from `perf`'s kernel stacks.
In this run the host took 6% of the CPU, and p50 / p99 was 14.7 / 86 ms. The last column is from the calm run above.

| Threads | Computing | Sending and receiving | On disk | Waiting for a core | Waiting for work | µs a settle |
|---|--:|--:|--:|--:|--:|--:|
| 6 engines | 67% | 0 | 0 | 1% | 32% | 17.2 |
| 6 workers' networks | 47% | 14% | 0 | 2% | 37% | 17.9 |
| 6 for claims | 25% | 7% | 0 | 13% | 55% | 9.4 |
| 3 for the journals' Raft. The leader is 64 to 75% busy. | 31% | 8% | 0 | 13% | 48% | 6.5 |
| 3 journals' logs | 10% | 0 | **56%** | 13% | 21% | 3.8 |
| 15 for the records' Raft | 22% | 1% | 0 | 8% | 69% | 13.9 |
| 3 records' logs | 8% | 0 | 33% | 13% | 46% | 1.6 |
| 3 generators | 43% | 8% | 0 | 6% | 43% | 6.8 |

Checkpoints take 12.3 µs more, and the archive 3.4, on threads that come and go or are mostly idle. In the calm run the machine was 42% idle.
The disk was busy 86% of the time, with 13,000 writes and 3,500 flushes a second, and 505 MB. At 100,000 it was busy 74% of the time.

## Why the slowest were slow

- **They waited for the commit**, which needs a sync on all three replicas, on one disk that is nearly always busy. With no disk, a commit is 1.6 ms quicker and p99 2.3.
  The journals' leader then makes more entries, and is 89% busy, so it is the next limit.
- **Or they waited for two commits.** About 1,000 keys a second change workers, which is one for every 200 settles. Such a key's handoff must be durable first. We take that to be the 6 ms of gathering, which is about one
  commit and the turns around it, but did not trace it. If so, p99 cannot fall far below twice the median while over 1% of requests wait so, and 10 ms needs a median of about 5.5.
- **The host.** When it took 6% of the CPU, p99 was six times as long.
- **Not the archive, any more.** It adds 0.4 ms to p50 and 1.5 to p99.

Threads mostly wait, then, and for each other. A settle makes over a dozen hops between them, and waits for four beats: its client's, the engine's turns, the journal's entries, and the log's syncs.

## Settings, changed each second

Whole runs differ too much to rank settings. So a throwaway program read its switches from shared memory, the benchmark drew all of them anew each second, and we fitted the logarithm of each second's figures.
This is the change in %, at 100,000 a second over 41 s. Its p50 / p99 was 4.8 / 8.9 ms.

| Switch | p50 | p99 | Workers' CPU | The store's |
|---|--:|--:|--:|--:|
| The standard error | 2 | 4 | 2 | 2 |
| Turns of the engine half as far apart | **-8** | -7 | +4 | +1 |
| A journal entry each 0.5 ms, and not 1 | -4 | +4 | +1 | +5 |
| Two entries in flight, and not four | -2 | -2 | +2 | +2 |
| The last voter is given 4 ms before a second round, and not 1 | 0 | +2 | +1 | -2 |
| An archive's segment is written to its folder in synced pieces of 256 KiB | +2 | +1 | +1 | +2 |
| Clients never wait for their beat | +3 | +2 | **+16** | **+10** |
| The network's thread naps for 40 µs before it waits | **+8** | +6 | -4 | -4 |
| The engine leaves the network's thread at half the load | +3 | +1 | **+6** | -1 |

We had expected most from the archive's pieces, since six workers each sync 3 MB at one moment. **None was kept.** Shorter turns are the one gain, but at 200,000 they cost the engine's thread 6% more, and no gain showed there.

**At 200,000 the method failed.** We drew fourteen switches at once, some draws made the cluster fall behind, and that spoiled the seconds after them. The standard error was 10% for p50.
It showed only that three things do harm: table writes of 64 KiB (+38%), and naps for the network's thread (+34%) or the claims' (+25%). Draw fewer switches, and none that can overload.

## Hot transfers

`bench skewed --tls` ran in two very different ways.

| Offered | Done | Ran where it entered | Lease moves a second | Mean gather | The busiest engine |
|---|---|---|---|---|---|
| 125,000 | 116,000 | 95% | 149 | 2.2 ms | 100% |
| 150,000 | 110,000 | 94% | 171 | 2.0 ms | 99% |
| 125,000, with no learned routes | 124,000 | 17% | 107 | 2.6 ms | 100% |
| 100,000 | **90,000** | 16% | **6,835** | 40 ms | 94% |
| 200,000 | **68,000** | 59% | **3,419** | 70 ms | 98% |

**In the good runs the engine's thread is the limit**, at 8.6 µs a transfer. On another machine the throwaway program held 100,000 in four runs of five, at a p99 of 8 to 12 ms and 6.7 µs. One of those had 3,000 moves a second for 3 s.
In the fifth, clients' connections had moved
to threads of their own, the engine took 8.6 µs, and p99 was 522 ms. We do not know whether that move was the cause. The profile is as flat as [before](bookkeeping.md).

**In the bad runs hot keys keep moving, and that is not mended.** Hot accounts have homes at two workers or more, and are lent to and fro. On a busy machine at 12,000 a second, such runs had
hundreds of loans and thousands of restarts, where others had tens and hundreds. They had hardly any moves for affinity or load. They came as often with `--split-rate never`: in three runs of eight, against two.

A script of three engines, with clients that follow routes, showed a like state. The second account is with the first in 38% of its transfers. Once it had been elsewhere, clients had learned a route there, so its work seemed to enter there.
This is how many seconds had over 100 handoffs, in 24 seeds of 12 s that began with the three hottest accounts apart. Each seed needs one such second to bring them together.

| Rule | Seconds in all | In the worst seed |
|---|--:|--:|
| As it is | 73 | 8 |
| *Give:* a key is given, and not lent, if its borrowers use it a quarter as much as its home. A returning grant says how much. | 56 | 7 |
| *Tie:* affinity does not move a key if hotter ones lead a third of its work | 29 | 3 |
| The same from a quarter, which kept a script's city from coming back from a global promo's holder | 25 | 2 |
| Both rules, from a quarter | 25 | 2 |

**Neither was kept, since real processes did not bear the script out.** On a machine with a load of 150 or more, from a cold start, keys kept moving in seven runs of eleven with *tie*, and two of eleven without.
With *give* they did in five of twelve, against seven, at a load of 350. On the idle machine, the one bad state that *give* met ended in the second that it was switched on.
Those machines were too busy, and the runs too few, to show a gain. The script's requests each finish before the next begins, so it has no restarts, and its trouble may be another.

We also tried asking for no proof of addition once a part has read a key whole. The engine's time moved by 1%, with an error of 3, so it was not kept.

## What stands in the way

- **Making tables only at leaders, and logging each write once,** were not built. The records' Raft, logs and checkpoints are 27.8 of a settle's 95 µs. Followers' share of that is at most two thirds, so those steps save at most a fifth of the CPU.
  They would also take the records' logs off the disk. But with *no* disk p99 is 11.5 ms at 200,000, and they do nothing for the engine. So we expect them to give about 200,000 within 10 ms at best, and not 300,000.
- **The journals' leader** is 67% busy at 100,000 and 75% at 200,000, so nearly all its cost is for each entry and call. Its profile is flat, and two thirds of it is outside the kernel.
- **The engine** still takes 17 µs for a settle, against a goal of 8. No function of ours but the workflow's run has 3% of its own time.
- **Flat profiles are what profile-guided optimization is for.** `make optimized` was [measured and mended later](optimized-build.md).

Sample at a rate that is far from the beats. At 999 Hz, `perf` put 56% of an engine's time in one kernel function, where in other runs `/proc` gave the whole kernel 3 to 5%.

## Two rules for hot keys that stay apart

`skewed` ran at 200,000 a second, six times for each program, on a host that took up to 26% of the CPU. Neither rule was kept. `78974d91` has both as switches.

| Program | Runs that still moved keys at the end | Commit |
|---|---|---|
| As it is | 2 | |
| A key stays with hotter keys | 4 | `2a700dc0` |
| A key that is often borrowed is given for good | 1 | `fc5b0d2d` |

One against two in six shows no gain, and the second rule has not met the simulator.
