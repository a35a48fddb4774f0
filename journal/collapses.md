# Collapses that feed themselves

Three kinds are mended: [a shared key drew all work to one worker](bugs/r2-44-shared-key-draws-all-work.md), [limits refused the wrong work](bugs/r2-45-limits-refuse-the-wrong-work.md), and [an overload unseated leaders](bugs/r2-45-overload-unseats-leaders.md).
To find them, a throwaway patch had each worker log its counters ten times a second. It was in every run below.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who notices a route that misleads | The worker that it floods, from a sample of its requests | The client: there are four, and programs keep old ones. A rule for read-mostly keys alone: a region or a currency in a key's name does the same. |
| How to keep a busy leader | A wider margin in a crowd | Holding only the second leader down: with a dozen groups, the first replacements are already a collapse. More rounds of evidence: an overload outlasts any number. Neither was built. |
| Retries after `unavailable` | Left as they are | A budget, as after `overloaded`. They doubled the load in the worst run below, but a budget would slow every failover. Not built. |

## Every run

All were on an idle 32-core machine, with `--tls --answers-only`, so answers were checked and the books were not. Six workers are at `--scale 0.1` unless it says otherwise. 102 workers have six store nodes and `--scale 0.02`.
In `overload`, a request that is still refused after 2 s counts as unanswered.

**With the fixes of advice and of limits.** The machine's host took 14 to 32% of the CPU that was asked for, but for the two runs with hot keys.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000, twice | 8 | 0, 0 | 141, 144 | Work was even, but each rewrite brought a burst of forwards and handoffs. That was the backlog of readers. |
| `steady` at 200,000, twice | 20 | 19,569, 0 | 7,700, 155 | Commits took 30 to 130 ms. At least 120,000 a second went on. |
| With `--archive`, twice | 20 | 0, 0 | 5,407, 3,604 | In the first, write-backs fell behind for 3 s, until every journal was at its bound. |
| `overload`, three times 250,000 | 20 | 5.8 million | | 155,000 a second committed, no job timed out, and waits were normal after 4 s. |
| `steady --cities 1` at 100,000, scale 0.02 | 10 | 61,085 | | A steady 72,000 a second. The rest was refused, and no job timed out. |
| `hot-promo` at 100,000, scale 0.02 | 10 | 0 | 14 | |
| `lost-zone-killed` at 140,000, scale 0.05 | 24 | 8,783 | 6,029 | Four workers were hardly enough. |
| 102 workers, `overload` from 40,000 to 240,000 | 24 | 3.3 million | | It collapsed in the warm-up, to about 2,000 a second. |
| 102 workers, `lost-zone-killed` at 40,000 | 30 | | | It failed, with 248 tenures fenced. |

**With the backlog of readers mended too,** and a shorter window in the journal that was [taken out again](bugs/new-burst-outlasts-its-timeout.md#what-is-left). The host took up to 9%.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000 | 8 | 0 | 21 | No forwards |
| `steady` at 200,000 | 22 | 0 | 22 | |
| With `--archive`, twice | 22 | 0, 44 | 173, 717 | One or two workers refused a little for most of the run. |
| 102 workers, rising to 60,000 over 20 s | 3 | 500 | 9,437 | 26 leaders replaced, and 2,000 a second at the worst |
| 102 workers, `overload` from 12,000 to 36,000 | 16 | 0 | 163 | |
| From 12,000 to 72,000 | 20 | 206,203 | | 47,000 a second, 16 leaders replaced, and 9,868 jobs timed out |
| 102 workers, `lost-zone-killed` at 12,000 | 24 | | | It failed: the benchmark's relays ran out of descriptors, and cut the zones apart. |

**With the store's wider margin too.** The host took under 1%.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000, ten times | 10 | 0 in all | 9 to 11 | No worker had over 17% of the work. |
| `steady` at 200,000, ten times | 10 | 0 in all | 10, 11, 12, 12, 14, 14, 15, 20, 30, 197 | Three resent some: 584, 7,261 and 84,929. |
| 102 workers, `lost-zone-killed --zone-rtt-ms 0` at 25,000, twice | 30 | 0, 0 | 82, 74 | One second had a p99 of 0.5 s. No survivor was fenced. |
| 102 workers, `overload` from 25,000 to 75,000 for 5 s, twice | 10 | 0, 0 | 383, 227 | No leader was replaced. Waits were normal after 1 s. |
| From 25,000 to 150,000 for 9 s | 18 | 351,386 | | 103,000 a second, and 4 jobs timed out. Normal after 2 s. |

**The same program,** while the host took 4 to 8%.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000 | 60 | 0 | 14 | |
| `steady` at 200,000 | 60 | 0 | 141 | Commits slowed and write-backs fell behind for 3 s. One second's p99 was 967. |
| 102 workers, `lost-zone-killed --zone-rtt-ms 0` at 50,000 | 24 | 0 | 2,687 | Some waited for seconds before the kill too, and for 7 s after the return. |
| 102 workers, `overload` from 50,000 to 150,000 for 5 s | 10 | 438,376 | | Work was refused before it began. 62,000 a second, no leader replaced, and 550 jobs timed out. 4 s later p99 was still 713. |

So 102 workers sustain about 50,000 a second here, and more only while the host is quiet.

## An independent check at full length

Ten runs of each at `85fdbb11`, secured, at scale 0.1, with the default 60 s. The books balanced in all.

| Load | Unanswered | p99 ms |
|---|---|---|
| `mixed` at 100,000 | None | 12.9, 16.9, 9.9, 9.9, 9.9, 12.7, 13.8, 10.6, 9.8, 9.7 |
| `steady` at 200,000 | 7,367 in the second, and 3,139 in the eighth | 91.6, 2,556, 18.7, 25.7, 25.0, 15.7, 18.9, 2,359, 23.0, 12.9 |

So the short runs above had hidden a stall. The fifth had waits of 5 s too, and in it and the eighth the host took under 0.5%.
In the two that failed, an engine thread was 83% busy, against 60 to 69%. The earlier program was not run at this length.

With 102 workers at 25,000 a second, a killed zone and 5 s at 75,000 each left nothing unanswered, and passed within a second.

## Looking for the stall at 200,000

We expected a stall in the store, and requests that waited without being refused. We found neither: an engine's thread fills, and its worker refuses.
A throwaway script read each node's metrics and each thread's CPU time every second, during `leaseflow bench steady --tls --scale 0.1 --rate 200000 --answers-only` at `a5a31331`, on 32 idle cores.
The books were not read. "Host's delay" is how long all the cores together waited for the host, in a run that used 1,100 to 1,600 s of CPU.

**The program as it is,** for 60 s.

| Run | Host's delay, s | Unanswered | Resent | p99 ms | Longest ms |
|---|---|---|---|---|---|
| 1 | 10 | 0 | 201,959 | 28 | 7,537 |
| 4 | 4 | 0 | 251,147 | 76 | 5,276 |
| The other five | 1 to 15 | 0 | 0 | 12 to 17 | 42 to 95 |

The worst spell of each of those two lasted 6 or 7 s, and passed by itself.

- **The store kept up.** No journal was seen above about 2 MiB of its 32, in any run. In the spells a commit took 4 to 6 ms, no group had over 4 entries to apply, and compaction used next to no CPU.
- **One worker's engine thread was 87 to 97% busy,** where about 65% is usual. Most of the rise was in the kernel: 23 to 31% of a core, against 1 to 5%. The machine had 8 or more idle cores, and no more page faults than usual.
- **Work was refused,** up to 63,000 tries a second, and no job timed out. At least 197,000 a second went on finishing.

**With a stall planted,** for 40 s. Every 15 s each worker spun for 5 ms in an inline run, which [sends its runs to the executors](one-thread.md). Every second run had the remedy below. The host was noisy at first.

| Run | Remedy | Host's delay, s | Unanswered | Tries refused, with the warm-up | Jobs timed out | Largest journal, MiB |
|---|---|---|---|---|---|---|
| 1 | No | 292 | 232,422 | 2,161,760 | 0 | 7 |
| 2 | Yes | 134 | 38,725 | 1,046,421 | 0 | 4 |
| 3 | No | 71 | 0 | 313,801 | 0 | 3 |
| 4 | Yes | 119 | 27 | 699,883 | 0 | 3 |
| 5 | No | 7 | 0 | 0 | 0 | 2 |
| 6 | Yes | 0.5 | 0 | 0 | 0 | 2 |

These follow the host, and not the remedy. When it took 5 to 7 cores, a sync of the journals' log took 4 or 5 ms instead of under 1, and 145,000 to 198,000 a second finished. Runs 3 and 4 recovered under the full load. Runs 1 and 2 still had a backlog when they ended.

**"Unanswered" includes "refused for 10 s".** The generator resends after `overloaded`, within a budget and with pauses of up to 1 s, and counts a request that has no outcome by then as unanswered. So it does one that it had no room to send, which we did not count apart.
Its rate never eases, and a retry has no precedence over a new request. So a small shortfall gives some requests waits of seconds, which they spend in the client.
In the bad seconds that we looked at, no worker had over about 4,000 jobs, a sixth of a second's work. We did not time the refusals themselves. The two failures of the independent check had a busy engine thread too, but were not traced.

**A wrong guess:** that runs cost so much more at the executors that the rule which offloads them keeps them there. They took at most 0.28 of a core, about a third of the engine's work, and came back after a second or so.
The remedy counted their cost there by half, and let no stall move runs off the engine's own thread. It did not even do that: after 25 of 39 stalls, the stall filled enough of a 20 ms window for the rule of load to move them.
On a quiet host the planted stalls caused no refusal either way, so the remedy was dropped.

## The disk's interrupts

What the engine's thread did in the kernel was not its own work. A throwaway patch logged each engine's counters ten times a second, while `perf` sampled its thread.
The runs were `steady --tls --scale 0.1 --answers-only --warm-up 4 --seconds 10` at `92ba7585`, on 32 idle cores. None left a request unanswered.

| A second | p99 ms, with any that were resent |
|---|---|
| 200,000 | 12.9, 18.6 (9,327), 11.6, 11.6, 16.6, 11.6, 10.8 |
| 230,000 | 14.4, 62.5 (78,522), 14.5, 1,024 (166,498) |
| 230,000, with runs never offloaded | 14.7, 291 (93,705), 15.4 |

- **In the three bad runs at 230,000, devices' interrupts had 22 to 28% of the thread's samples during the spells,** against 1 to 4% outside them. No function of ours grew by more than about a point.
- The worker fell from 38,000 a second to 25,000 within 100 ms, before it had refused anything. When the kernel's time fell again, it caught up by itself.
- Next to no run went to an executor, and no part was pipelined. So the guess that a backlog keeps a worker handing runs over was wrong.
- The one spell at 200,000 was of another kind. For 0.4 s all the thread's own code was slower alike, with no more time in the kernel. We suspect the host.

The disk's interrupts all go to core 31. A local cluster keeps each worker to three cores, and in 15 of its 32 layouts a worker had that one. [Now none does](bugs/r2-44-worker-on-the-disks-core.md).
These ran in turn at 200,000, with no tracing. None left a request unanswered, and the books were not read.

| Layout | Seconds | p99 ms, with any that were resent |
|---|---|---|
| Forced to give core 31 to a worker | 10 | 2,359 (196,717), 118 (63,448), 11.1, 11.6, 26.5 (13,894), 14.3 |
| As it is now | 60 | 31.4 (6,141), 21.9, 19.2, 21.5, 26.2, 150 (380,853), 34.3 |

There was time for seven of the ten long runs that we wanted, and none with the archive. The host's delay was 17 s in the first, and at most 3 in the others. We did not log which core an engine was on during a spell.

**Not kept:** a full engine that reads `/proc/stat`, and moves itself from a core with many interrupts to an idle one. A worker with three cores may have no idle one, and there was no time to measure it.

## What is left

- The sixth long run resent 380,853 requests, with no worker on the disk's core and no more of the engines' time in the kernel than usual. It was not traced.
- A worker on a slow core does not leave it, and in spells of a few seconds it shed no keys. Only a cluster whose cores are dealt out avoids the disk's.
- `steady --archive` at 200,000 is at the limit of one or two of six workers, and has waits of seconds. We did not find which of their threads is full.
- At 200,000, with or without the archive, the store now and then falls behind with write-backs for 3 s. We did not find why. It did not happen in the thirteen traced runs, so waits of seconds do not need it.
- The benchmark does not tell a request that was refused to the end from one that heard nothing.
- One `steady` run in ten had a second with a p99 of 1.3 s. It passed by itself, and its cause is not known.
- Nothing here was run on many machines.

## The engine's thread

One run each of `steady` at 100,000, which is 17,000 for each worker:

| The engine leaves the network's thread at | Workers' µs | Store's | p99 ms |
|---|---|---|---|
| 0.45 cores in any 20 ms | 68.4 | 71.7 | 7.3 |
| The same, with one sender | 69.3 | 71.4 | 7.6 |
| 0.65 in any 20 ms | 52.7 | 66.8 | 7.1 |
| That, or a mean of 0.38 over 400 ms | 70.7 | 73.1 | 8.4 |

So the lower threshold cost a third more CPU and bought nothing at this rate, and the senders were not to blame. Our first mean was too low, since we had left out intake's work.
It is now 0.5. A lone worker on a busy machine then kept one thread at 17,000 a second, for 52 µs against 61, and had two at 25,000, where [one is full](full-machine.md#what-is-full).
