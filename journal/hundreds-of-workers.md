# Hundreds of workers

## The problem

At 300 workers, [an overload did not end with its load](separate-machines.md#the-second-attempt). Links
timed out, and workers were fenced over and over. In the logs that we had kept, a fenced worker waited 1.6 s
for its next tenure, then 3.9, then 6.7. So the roster's group had a queue that grew.

We made it happen on two 8-core virtual machines: 300 workers on one, and three store nodes and the
generator on the other. Offered 30,000 a second for 15 s, about three times what they could do, the workers
were fenced 656 times, and their machine opened up to 17,000 connections a second. Here it ended by itself,
half a minute after the load.

## The loops

Each answered slowness with more work. We found most by reading, and did not measure them one by one.

| What happened | What happens now |
|---|---|
| Any change to the roster sent all of it to every worker, and they renewed four times as often meanwhile. | A renewal brings the members that changed. Early renewals are bounded for the whole cluster. |
| A tenure could expire before the reply that began it had arrived. | Asking again renews it. |
| A worker pinged every slow peer ten times a second. | It sends one ping a tick, however many are slow. |
| One accusation had every worker connect to the suspect and ping it. | A jury of 15 does. |
| A worker that rejoined pinged all the others, at every change to the roster. | It pings its jury. |
| After 1.2 s, every worker joined in every recovery. | They step in at growing intervals: 14 of them in 15 s. |
| All the links that timed out dialled again within a second, and idle ones were probed for ever. | Eight dial at a time. Idle ones hang up. |
| A leader that was quiet for 250 ms got dials from every worker, and so did every other store node. | A worker has two dials at a time to each node, asks for charts ever more rarely, and waits longer for a leader that was only slow. |
| A leader dropped a claim whose client had hung up, though it had forecast it. That could end the tenure. | It proposes it. |
| A late worker was taken for a lost one, and its keys and recovery made others late. | False alarms earn slack. |

**We missed the store's client at first.** With only the workers' side mended, a starved store node still
ran out of its open files.

## Slow or lost

A longer lease would slow every failover. Holding all verdicts while many workers are quiet would leave a real
partition unresolved. So the roster goes by false alarms, which a paused or cut-off worker never gives:
a renewal that came late, a stall that ended, an accusation that was withdrawn. We began with the first
alone, and added the others when runs still had two workers fenced as `Stalled`, and then two as `Unreachable`.

The price is that failover can take up to five leases during an overload. And it is no proof: a worker that
is suddenly starved for a whole lease cannot be told from a paused one.

```sh
leaseflow bench overload --url … --counters --scale 0.03 --rate 12000 --seconds 30
```

| In turn | Fenced | Links that timed out | Goodput, of 24,000 offered |
|---|---|---|---|
| Now | 1, as `Unreachable` | 660 | 8,000 |
| Before | 548 | 84,604 | No report within a minute |
| Now | 0 | 408 | 8,862 |

So **a fence is now rare, and not impossible**. Both times, a second's p99 was under 2.1 s again
within 3 s of the overload's end, and went on falling. On many machines, [the cluster still collapsed](separate-machines.md#the-third-attempt), in another way.

## What a thin worker costs

With 30 workers and 15 record groups, at 500 settles a second each, a settle made 2.3 calls, and the store's
machine sent 7 packets. Its tunnel was full at about 105,000 a second, and that set the waits.
A worker's profile was flat, and two thirds of it was outside the kernel.

Every worker claims at every shard. While a shard is limited by its calls, a second claim in flight only
doubles its queue. So among many workers, a further claim must now carry one more key for every eight of them.
On one store node, at 20,000 a second, alternately:

| | Calls a settle | p50 ms | p99 ms | Workers' µs |
|---|---|---|---|---|
| Before | 2.32, 2.24 | 60, 64 | 149, 135 | 284, 287 |
| Now | 2.08, 2.03, 2.11 | 50, 52, 50 | 98, 110, 97 | 288, 288, 272 |

A third run of the first kind overlapped another benchmark, and gave no report. **A worker's CPU did not fall.**
These were tried once each, with one claim in flight, on three store nodes at 12,000 a second, and not kept:

| | Calls a settle | p99 ms | Workers' µs |
|---|---|---|---|
| Nothing else | 2.27 | 127 | 408 |
| One append in flight | 2.15 | 149 | 398 |
| Write back a quarter as often | 1.94 | 148 | 409 |
| The engine sleeps 1 ms after each poll | 1.96 | 179 | 441 |

Sleeping 3 ms took one run from 279 µs to 243, which is too little for what it would add to every wait.
We did not build one connection for each store node: a large store has one record group led by each
machine, so there would be little to share.

**Admitting less did not help either.** A thin worker ends too few jobs to narrow [its lane](overload.md#lanes) in time,
so we halved the lane each second in which most jobs took a third of their timeout. At 300 workers, goodput was 12,106
against 11,079 in one pair of runs, and 10,468 against 11,103 in another. But in the first, it also left requests unanswered
at half the rate, before and after the overload. So an overloaded thin worker still lets requests time out.

## `overload` on one machine

On 32 cores, twice 150,000 a second had left only 80% of it. On 8 cores we saw goodput fall from 92,000 a second
to 26,000 while half of the cores stood idle: **the generator's one sender was the limit**. It was sized for the
rate, and not for the retries, so it sent a second late, and requests had used up half of their patience before they left.
The scenario now starts more senders. With four workers:

| Twice | Senders | Goodput | Sent late, at p99 | Normal again after |
|---|---|---|---|---|
| 50,000 | 1 | 37,665 (75%) | 1,036 ms | 3 s |
| 50,000 | 3 | 45,620 (91%) | 23 ms | 9 s |
| 55,000, on another machine with 3 to 5% steal | 1 | 37,163 (68%) | 1,081 ms | Not within the run |
| 55,000, the same | 3 | 41,391 (75%) | 76 ms | 3 s |
| 50,000, on the later code | 2, as it now chooses | 44,463 (89%); 53,045 (106%) | 498; 60 ms | 3; 8 s |

A steady 50,000 a second had just given 45,609, so the machine was past its peak. **The return to normal is still not steady.**
The backlog was gone in 2 to 3 s every time, but p99 then hovered about twice its calm value, which is the bound: 91 to 118 ms
for five seconds in the last run, against 42 to 50 before. We did not find why. The run on 32 cores was not repeated.

## What still collapsed

On 32 machines, at `59b55cc`, 300 workers [collapsed again](separate-machines.md#the-third-attempt) once far more was offered than the store could
take. They now recovered about 30 s after the load ended, and the books balanced. Of 1,712 tenures that ended, 1,628 ended on a
wrong [forecast](new-keys.md), though no leader had changed. Each such end makes a recovery, and so more load.

**We have a suspect, from reading alone.** openraft refuses writes while a leader has not heard its quorum for 250 ms, and the term
stays the same. Every claim that is queued then is dropped, though it was forecast, and every client's connection is closed.
Retries of one id at two workers then race for the key. The proposer should wait out such a silence instead, as it does for
proposals already in flight. Some of the count may also be tenures that were sealed, and learned of it from a claim.
We found this after the last hour of faults had begun, and did not change the commit path without the means to check it.

## On 46 machines

At `1e6b7fb`, with [soft claims](soft-claims.md), [one admission controller](admission.md) and [the cure for touring keys](contention.md).
The page of results had the figures until [a later run](gateways.md). The collapse above is gone: at five times the peak, no tenure ended.
But 300 workers held only 329,000 a second, where 28 on the same machines held 400,000 at a fifth of the p99.

An earlier run, on 45 other machines at about `b63fe2c`, had held 402,723 for 60 s with balanced books, at p99 320 ms and 156 µs in the workers.
We did not run both programs on one set of machines, so we cannot say whether the difference is theirs or the machines'.

### Where the time goes

That run had left its p99 unexplained. We expected a full machine, a journal's leader, or forwards. So this time each machine logged its
threads' CPU and its nodes' counters, and sent 20 UDP probes a second. No machine was over 76% busy, no journal's thread took
more than 28% of a core, and 1% of requests were forwarded. **It is the network, and our own calls that fill it.**

| Workers | Settles a second | Store calls a second | Workers' cores | A store machine's tunnel, % of a core | Round trip under load, p50 and p99 ms | p50 ms | p99 ms |
|---|---|---|---|---|---|---|---|
| 300 | 200,682 | 432,000 | 57 | 73 | 10, 34 | 80 | 181 |
| 300 | 329,035 | 446,000 | 63 | 73 | 10, 32 | 104 | 369 |
| 100, on 19 machines | 299,064 | 317,000 | 36 | 63 | 6.9, 19 | 49 | 151 |
| 28 | 200,193 | 205,000 | 19 | 56 | 3.1, 11 | 22 | 51 |
| 28 | 399,575 | 200,000 | 32 | 54 | 3.4, 11 | 31 | 68 |

The calls do not follow the load. A worker [sends a call](../crates/engine/src/calls.rs) to a shard whenever it has few in flight there, and keys wait for company only otherwise.
With 300 workers and 12 shards, calls therefore grow until the round trip is long enough to limit them. Here that is when the tunnels are full:
each has one thread, which was running or waiting for a core nine tenths of the time. Nine calls in ten were claims. In every row, p50 is 7 to 10 of those round trips.

So a real network card should give far shorter waits, which we have not measured. But a thin worker's CPU also goes by its calls, and on a faster network it would make more.
Pacing claims by time, in proportion to workers times shards, would trade a short wait for fewer packets. [That came next](gateways.md).

### Overload leaves a standing queue

After twice the peak, at half of it, the 300 workers had about 190,000 jobs open where 16,000 is usual. For 12 s, nearly half timed out, while almost none were refused.
The jobs were spread evenly over the machines, whose tunnels were no fuller than at the peak. Clients were not retrying. Handoffs ran at five times their usual rate, and we do not know why.

**We have a suspect, from reading alone.** A narrowed [window](metastable-overload.md) has 128 jobs at least, and excuses one that has gathered for 500 ms. So 300 workers
go on admitting 77,000 jobs a second even if none finishes, and each asks for keys until it times out. We saw 70,000 to 90,000 timeouts a second. The floor is for each worker, so it suits four and not 300.

All twelve store nodes were also merging tables throughout, on half a core each. They hardly were when the peak was measured, so the true peak was lower just then.

### Relays feed congestion

We began with 20 machines of 15 workers. At 400,000 a second, one machine, whose host took a fifth of its CPU, fell behind. Its slow links were taken for broken, and their messages went
[through third workers](../crates/engine/src/peers/mod.rs), which doubles their packets. Then it spread. In the next run, at only 200,000, there were 128,000 relayed messages a second,
workers' tunnels took 85% of a core, and three workers were fenced. Between those runs, with no load at all, that machine still sent 40,000 messages a second to other workers.
It had not ended two minutes after it began, when we stopped the cluster. A relay is right for one broken link, but nothing bounds how many links are relayed at once.

We dropped the two worst machines and added ten. It did not come back, even in overload.

### Every run of `steady`

In order, with counters. Those beside an export are left out. One more at 400,000 on the sick cluster was stopped before it reported.

| Workers | Their machines | Offered | Seconds | Settles a second | p99 ms | Unanswered | Also |
|---|---|---|---|---|---|---|---|
| 300 | 20 | 400,000 | 12 | 347,528 | ∞ | 208,159 | A new cluster |
| 300 | 20 | 200,000 | 12 | 193,452 | 9,830 | 14,214 | |
| 300 | 20 | 300,000 | 10 | 260,965 | ∞ | 221,371 | |
| 100 | 19 | 400,000 | 20 | 289,246 | ∞ | 1,320,726 | A new cluster |
| 100 | 19 | 300,000 | 10 | 299,064 | 151 | 0 | |
| 300 | 28 | 200,000 | 8 | 200,682 | 181 | 0 | A new cluster |
| 300 | 28 | 400,000 | 12 | 371,277 | 9,830 | 20,481 | |
| 300 | 28 | 330,000 | 60 | 329,035 | 369 | 0 | Books balanced |
| 300 | 28 | 165,000 | 30 | 164,608 | 950 | 0 | A store node was killed |
| 300 | 28 | 60,000 | 58 | 59,987 | 389 | 0 | A new cluster, and network faults |
| 28 | 28 | 200,000 | 4 | 200,193 | 51 | 0 | A new cluster |
| 28 | 28 | 400,000 | 15 | 399,575 | 68 | 0 | |
| 28 | 28 | 400,000 | 60 | About 400,000 | Not known | | A new cluster. The machines' time ran out while the books were read. |

That last run showed a flaw in `bench`: it reports only after the books, so a run that is stopped while it reads them loses its figures.
