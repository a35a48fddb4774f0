# One admission controller

## The problem

A worker had lanes, lines, a drain estimate, a room and five fixed bounds, each added for one symptom in
[overload](overload.md) and [backlogs](backlogs.md). They refused in four places, by different tests, and bounded counts, not bytes.

## The design

[Fair queueing with CoDel](../crates/engine/src/admission). All back-pressure does one thing: it keeps jobs from starting. That
shows as delay, and only delay leads to a refusal, apart from the bounds on memory.

| Option | Why not |
|---|---|
| A gradient limit on total latency | It needs a baseline, and the store's round trip grows with the load that it is meant to judge. |
| CoDel on the head of the queue | A failover looks like overload. Delay is taken from jobs that end, and a stall ends none. |
| One limit for the worker | A flood on one key would refuse the others. |

These were ruled out on paper. Move budgets went at the same time, since [they never showed a gain](placement.md). A key is now shed only to a
worker that is known to have clearly less to do. Duplicate recoveries wait twice as long for each place in line, and a worker makes one at a time.

## Figures

One run each, of 10 to 16 s, on a quiet 32-core machine with a small scale. The books were not read in these.

| Run | Goodput, against the rate given as the peak | Bystanders' p99 | Normal again after |
|---|---|---|---|
| A 60 KB key offered 24,000 a second, beside 10,000 rides, on 4 workers | 109% | 10.3 ms, from 4.2 | |
| A small key offered 180,000 a second, likewise | 96% | **471 ms**, from 4.0 | 2 s |
| Twice 45,000 rides a second, on 2 workers | 105% | | 2 s |

In the second, the generator sent each request five times and ran 168 ms late at p99, which counts in the waits. Refusals were
not paced then.

## On small machines

Three workers with one executor each and three store nodes shared five cores, and the generator had three. Other work kept the
machine at a load near 100, and some cores were busier than others, so the figures are rough. One run each, of 18 to 30 s. The books were not read.

| Fault | Change | Before | After |
|---|---|---|---|
| Retries were most of the load | [Refusals are paced](overload.md#refusals) again. Removing that was a mistake: equal goodput in one pair of runs had hidden what it does. | 5 attempts a request, in the run above | 2 |
| A bystander waited out a flooded key's backlog, since ready jobs ran oldest first | Start-time fair queueing in the scheduler, and batches of at most 5 ms | Beside a 60 KB key, p99 64 ms, and 150 in the worst second | 27 and 40 ms. It was 8 before the flood. |
| A worker that refuses has short queues, so it looked idle and was shed keys | It counts as busy | At five times the rate, up to 50,000 forwards a second, and 9,000 afterwards | 1,300, and 170 |
| Only 16 flows were refused before parsing, and 200 flows' floors of 64 made a long queue | Any number are, and they share the floor. Such refusals also keep a limit from lapsing. | | Not measured alone |

With all four, and 30,000 a second given as the peak:

| Run | Result |
|---|---|
| Twice that | 39,200 served. Waits were normal after 2 s. |
| Five times 25,000 or 30,000 | 41,200 served in a run where the generator kept up. **22,500 to 24,200** in three on busier cores, where it ran 0.6 to 1.4 s late, of its 2 s of patience. Normal after 2 to 4 s, but not within one noisy run. The three workers together grew to 510 MiB at most. |
| One small key, 75,000 to 90,000 a second | 35,000 to 38,000 served. Bystanders' p99 was **55 to 90 ms** in most seconds, from 7 to 13, and over 200 in the worst. |
| Spikes of 5,000 orders a second | p99 **35 ms**, where the rides between spikes had 13 to 20 |

The bench's own finding for the return to normal was 7 and 8 s in two of these, as it counts any later noisy second.

A small key saturates its holder's engine thread, and a turn there is as long as the jobs in flight make it. Letting a limited key start only 96
jobs at once halved bystanders' p99, but cost the key 23% of its goodput, and would cost more on a slower network. It was left out.

Keeping a limit for a second after it was last reached, against waves of retries, gave 37,600 and 34,100 at five times the rate, against
41,200 and 22,500. That is within the noise here, so it was left out too.

## What we got wrong

- Refusing only arrivals left the backlog of the first 300 ms, which took seconds to drain. Now the queue is cut as well.
- Jobs that were slow to gather stopped counting. But jobs that take turns at a sequence are all slow to gather, so they were never
  refused, and timed out. Only a job's first round is excused now.
- An entry worker that had backed off computed its limit afresh in each interval, and overshot. It now probes by a quarter.
