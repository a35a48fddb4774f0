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

In the second, the generator sent each request five times and ran 168 ms late at p99, which counts in the waits. Refusals are no
longer paced, so a client that retries at once makes that much work. It is not known how much of the 471 ms is the workers'.

## What we got wrong

- Refusing only arrivals left the backlog of the first 300 ms, which took seconds to drain. Now the queue is cut as well.
- Jobs that were slow to gather stopped counting. But jobs that take turns at a sequence are all slow to gather, so they were never
  refused, and timed out. Only a job's first round is excused now.
- An entry worker that had backed off computed its limit afresh in each interval, and overshot. It now probes by a quarter.
