# Contended work: ending a fight by moving the work

## The problem

`verify --rate 10000` sends jobs that overlap on a few dozen keys to four workers at random. It kept
up until a fault left a backlog, and then never recovered. On an 8-core virtual machine, after a full
restart, about 5,000 jobs a second finished where 13,000 had, and the longest waits after three faults
in a row were 19, 31 and 43 s. Goodput fell as the backlog grew. Two of the simulator's failing seeds
were the same thing in small.

We had guessed that patience grew to its cap. It did, but that only made each of four other faults
last longer. The workers' counters showed two states, in turn: 100,000 setbacks a second, and whole
seconds with almost nothing but shares and recalls. We reproduced both in virtual time, by giving
the placement example (`crates/engine/examples/placement` at eb77ac0) `verify`'s mix of jobs, store calls of
2 to 5 ms, and an outage of the store. Then we printed what the oldest job was waiting for.

## The causes

1. **The bound on hops scattered the work.** After three hops a job stayed where it was and pulled its
   keys there, however hot. That made hints stale, so more jobs ran out of hops. Each worker ended up
   with some of the keys, and about one job finished for each trip that they made.
2. **A recall overtook its share.** A share waits for the journal, and a recall did not. So a young
   writer at the holder voided each share on its way. In one trace the cluster's oldest job waited over a
   second, while the key's version went from 80 to 123 and its value never changed.
3. **Reserving came too soon.** A job whose undeclared keys changed once held back all younger jobs on
   its keys, and through them everything, while it waited for other workers.
4. **Each undeclared key cost a trip through the scheduler**, even if the same part had it. A job that
   reserves also stops its part, so a backlog of them ran one at a time.

A fifth showed once those were gone. Asks ride on a grant, and were dropped with it if it came too late
to count. Their senders then waited out a timeout, which a long pause had raised to a second.

## The design

- A job with four hops and setbacks [rallies](../crates/engine/src/leases/contention.rs). Where rallying jobs at two
  workers want one key, the jobs and the key go to the older tenure. It needs no new message or agreement.
- A recall is sent behind its share.
- A job goes on gathering up to four keys that its earlier runs touched, and reserves only after that.
- A run that misses starts over at once if [its part has the keys](../crates/engine/src/execute/neighbours.rs).

We considered two others, and built neither. One agreed worker for all set-back jobs would take unrelated
fights too, and its failure would stall jobs that need none of its keys. Letting each worker's waiting
jobs share the priority of its oldest would keep the keys touring, once round all workers for each batch.

## Options, in virtual time

Virtual time repeats exactly, so these are single runs, of a variant of the example that was not kept.
Its `chase` scenario was. The rivals were switches that were never committed.

Each has four workers, 10,000 jobs a second for 5 s, and an outage of 0.8 s half way. The figures are
the jobs still open at the end, of which about 100 are simply in flight. Some runs took so much
real time that we stopped them early.

| | `verify`'s mix | Chased pointers |
|---|---|---|
| Before | 11,501 | 98%, when stopped |
| The recall behind its share, alone | 11,529 | 98%, when stopped |
| Rallies that only borrow keys, alone | 11,142 | 52%, when stopped |
| Rallies that take keys, alone | 76 | 38%, when stopped |
| And the recall, and keys from the part | 82 | 130 |
| And spare keys | 84 | 104, with a seventh of the setbacks |

**The first rally that we landed was wrong** ("engine: rally workflows that fight over keys at one worker").
It began after three detours and took every key for good. With one hot promo and a slow store, jobs at the
promo's worker lose borrowed keys through no fight at all. They rallied, and took the cities' keys. On real
processes that worker ended up with 80% of the work. So we measured its share too, on eight workers:

| Rallies after | Takes a hot key for good | The busiest worker's share, % |
|---|---|---|
| 3 | Always | 98 |
| 3 | From another rally | 62 |
| 3 | Never | 45 |
| **4** | **From another rally** | 41 |
| 5 | Always | 76 |
| 8 | From another rally | 44 |
| Never, with no bound on hops | | 43 |

Rallying later, or never taking keys, settled real fights more slowly. So did the simplest cure, which is
to allow eight hops and have no rallies: after a paused holder, wide workflows still had a p99 of 1,482 ms
in the run's last second, against 15 ms. Not counting setbacks that the store caused bought nothing.

Before and after, with every job entering at a random worker:

| Workload | Workers, jobs a second | Fault | p99 of the last second before, ms | After |
|---|---|---|---|---|
| `verify`'s mix | 4, 10,000 | Outage | 1,645 | 34 |
| Chased pointers among 16 keys | 4, 5,000 | Outage | 4,778 | 16 |
| Three undeclared keys of 50 | 4, 5,000 | Outage | 792 | 25 |
| Eight keys of 64 | 16, 4,000 | Pause | 3,410 | 19 |
| Transfers among 50 | 4, 10,000 | Outage | 40 | 16 |
| Zipf transfers among 1,000 | 16, 5,000 | Outage | 19 | 20 |
| The same | 8, 8,000 | Pause | 38 | 27 |

"After" also has the day's other changes to the engine, among them [admission by lanes](overload.md).

## On real processes

All on one 8-core virtual machine, which four workers, three store nodes and the load all shared. "After"
is all of main as of "engine: stop backing off a holder soon after it stops refusing".

`verify --seconds 0 --rate 10000 --faults kill-worker,pause-worker,kill-store-leader,restart-all` kept every
promise each time. These are the longest waits at the workers that a fault spared, in seconds:

| Fault | Before, one run | After, seeds 1 to 3 | Goal |
|---|---|---|---|
| Worker killed | 0.49, as the first fault | 0.56, 0.66, 0.61 | 1 |
| Store leader killed | 30.9 | 0.73, 0.74, 0.60 | 1 |
| Worker paused | 42.6 | 2.27, 2.11, 2.25 | 3 |
| Everything down for 3 s | 19.0 | 4.98, 4.44, 4.77 | |

The report's "drained after" was mostly 4 to 5 s. It counts any wait of 250 ms until the next fault, and
at this rate the machine has some of those with no fault at all.

In between, admission by lanes made those waits 1.9, 2.5 and 5.6 s. A request with a timeout of a few
milliseconds was refused as hopeless, and its entry worker took that for a holder with no room.

`bench paused-owner --workers 4 --rate 10000`, with 2,500 hot rides a second more:

| | Worst second's p99, s | Longest wait, s |
|---|---|---|
| Before, one run of 15 s | 4.1 | 4.8 |
| After, three of 12 s | 2.3, 2.4, 3.2 | 3.7, 3.5, 3.7 |

These include the clients of the paused worker, who wait 3 s at least. Four earlier runs, before
the last fix to lanes, had worst seconds of 2.3, 9.4, 7.7 and 2.4 s. **The goal of 20,000
a second is not shown.** That rate fills this machine with no fault, and neither version ever caught up.
Two tries on 32 cores, at load averages of 90 and 400, did not catch up either.

`bench steady --rate 12000`, alternately for 6 s each, did not get slower: a p99 of 49, 132 and 79 ms before
and 59, 36 and 37 after, and 168, 157 and 172 µs of the workers' CPU a ride against 165, 168 and 165.

A second hiccup of 0.4 s had been seen when a cut between workers healed. It did not come in 17 such cuts
at 1,000 and 2,000 jobs a second, so we do not know that we have cured it.

## Hundreds of workers: a key on tour never became hot

With 300 workers on separate machines, `verify`'s jobs made 710,000 lease requests a second, 89% of them redirected, and 1,000 runs.
We reproduced it with real engines in virtual time, in a throwaway program: `verify`'s mix and a dozen other workloads, with fixed delays
and a cost for each event. With appends of 24 ms, its first second had 110,000 requests, 81% of them redirected, for 3,000 runs.

**A key was hot only once it had been used eight times, or eight jobs waited for it at one worker.** Among hundreds, each worker has one or two
of the jobs. So the key went to each in turn, with the queue of requests riding on its grant, and was used about once for each append. All
who were not in that queue chased it, a step behind. The slower the store, the longer it stayed cold. A spike on new keys is the same thing in small.

The cure is that [waiting counts](../crates/engine/src/leases/contention.rs). A key that two other workers wait for is hot at once, with the weight that
it would have if each had used it. So it stays, and they send their jobs. Such weights are often equal, and then two workers swapped keys for ever, so
a tie goes to the older tenure. There is no new message.

Each figure is the geometric mean of three seeds, over 4 s from a cold start. The network's delays are in proportion to an append's.

| Workload | Workers | Append, ms | p99 before, ms | After | Lease requests a job, before | After |
|---|---|---|---|---|---|---|
| `verify`'s mix | 300 | 24 | 3,834 | 1,131 | 8.2 | 2.6 |
| The same | 300 | 3.6 | 137 | 32 | 2.0 | 1.6 |
| Eight keys of 64 | 300 | 12 | 2,726 | 626 | 32 | 1.3 |
| Spikes of orders on ten new keys | 16 | 1.2 | 27 | 6 | | |
| The same | 100 | 3.6 | 240 | 43 | | |
| Up to six of 48 keys, some undeclared | 64 | 3.6 | 256 | 28 | 0.9 | 0.3 |
| 32 separate banks of eight accounts | 64 | 3.6 | 105 | 24 | 1.1 | 0.6 |
| Ticket numbers | 64 | 3.6 | 69 | 14 | | |
| A warehouse for each worker, 15% of orders using two | 32 | 3.6 | 65 | 76 | 0.3 | 0.4 |
| Rides, with or without a hot promo | 40, 8 | 1.2 | 6, 3 | 6, 3 | | |

**That was only half of it.** `verify`'s mix stayed slow, so we printed every handoff. One counter was still on tour, for seconds, and *no
request ever queued for it*. A holder gave it to the first request that came. The others came a moment later, and their redirects left with the grant, so at
the next holder all but the first were again a moment too late. Now the requests that come while a handoff is being made durable
[go with its grant](../crates/engine/src/leases/hand_off.rs). To miss a key twice, a request must take longer than an append, which is what bounds a chase.

A third tour showed in a workload that we had not tried: a key that all workers read turns to being written, as when a sale opens. It counted as
read-mostly, and so as cold, until enough writes had been made one for each append. Two writers in its queue now end that.

| p99, ms | Workers | Append, ms | Waiting counts | And requests ride | Or: a twice redirected request counts as a queue |
|---|---|---|---|---|---|
| `verify`'s mix | 300 | 24 | 1,131 | 391 | 492 |
| The same | 300 | 12 | 474 | 159 | 152 |
| Eight keys of 64 | 300 | 12 | 626 | 134 | 175 |
| Transfers among 2,000 lukewarm keys | 100 | 3.6 | 19 | 19 | 26 |

The sale's p99 fell from 2,356 ms to 78 on 300 workers, and from 27 to 3 on 16. Ending a chase once no job wants the key changed nothing that we could measure.

Between those two steps we expected to replace escalation too, and tried that on top. These are p99s in ms, from two or three seeds:

| | `verify`'s mix, 24 ms | Eight of 64 | Warehouses |
|---|---|---|---|
| Waiting counts, from three workers, with no rule for ties | 724 | 1,417 | 92 |
| From two | 1,156 | 624 | 86 |
| **And ties go to the older** | 667 | 500 | 60 |
| No escalation: a key that is given away takes its taker's weight, and a job asks after three hops | 4,106 | 193 | 872 |
| The same, and a job that has lost keys twice keeps what it borrows | 2,108 | 235 | 92 |
| Escalation after six detours, not four | 1,398 | 1,053 | 219 |

Weights that spread like labels gather one clique fastest. But loans that thrash are ended only by escalation, so that stays. The first column
varies by a factor of two between builds that hardly differ, since the chase above was still there.

### On real processes

`bench spikes --workers 16 --rate 20000`, once each on a quiet 32-core machine: the orders' p99 fell from 41.5 ms to 8.6, where the goal is 25. `hot-promo` on 16 workers
met its goals before and after: bystanders had 6.4 and 7.5 ms, and hot rides 8.6 and 9.7. `verify` with 80 workers, at 5,000 jobs a second and with three
faults, kept every promise. Loopback is too quick to show the livelock: with 70 workers and 10,000 jobs a second, the old program kept up too.
**The run with 300 real workers has not been repeated.**

### The rules for backlogs, raced again

In virtual time, with and without each. Not counting a restart while a backlog's key is on loan made no clear difference in eight workloads, and was removed.
Keeping a key with its backlog cuts both ways, and stays. After a paused holder at 40,000 a second, the last second's p99 was 44 ms with it and 800 without.
But it draws two busy keys that share 1% of their jobs onto one worker, and near their limits 11 to 15% of jobs were then refused, against none.

## What is left

- **A small key that is flooded slows its holder's other work.** At three times 55,000 a second the key kept 97% of that, but bystanders had a p99 of 22 ms,
  where the goal is 10. At 300,000 a second it was 229 ms, with the generator 72 ms late. No lease is at fault. The holder's engine thread is saturated, and a delay
  target of 4 ms in place of 30 changed little (20 ms), so the wait seems to be in front of admission. With a 60 KB value, bystanders had 9.3 ms.
- Work that is all entangled runs at one worker, so one worker's speed is its limit.
- A workflow that names a new key after a hot value, like a ticket number, takes a claim each, in turn. That was [cured later](backlogs.md#keys-that-are-named-after-a-number).
- Keys that are on loan to a worker when it pauses are lost with it. With a hot promo, that is most cities.
