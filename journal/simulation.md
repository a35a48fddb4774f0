# Seeded simulation

## The problem

The model checks the protocol, and `verify` checks real processes. Neither runs the real
engine through thousands of rare orderings. `tools/sim` does: the engine and the store's
state machines have no I/O, so a whole cluster fits in one thread and one seed.

```sh
cargo run --release -p leaseflow-sim -- --seeds 100000
cargo run --release -p leaseflow-sim -- --trace 233     # every event of one seed
```

A seed names a run only within one commit. Any change to the engine or the simulator sends
it another way, so a bug that a seed finds is kept as a script in `engine/src/scripts`.

## Choices

- **A loop of our own, rather than turmoil.** The engine has no sockets or tasks to simulate.
  We did not measure turmoil.
- **Values name the run that wrote them, and workflows note what they read.** That gives what
  list-append histories give, with values that do not grow. It also tells two runs of one
  request apart, so a double effect or a leaked write is named as such. Searching for a serial
  order, as Knossos does, was not tried: with the order of each key's writes known, finding a
  cycle is linear.
- **A ledger at the store.** It knows each key's true state from claims and journals, and
  stops a run at the append that breaks a rule. Most planted bugs die there, within the first
  few seeds.
- **Swarm testing.** Each seed draws a few kinds of fault and of workload, and its own limits.
- **Liveness is checked as strictly as safety.** With no fault, a timeout is a failure, and
  after faults every id has 30 s to reach its outcome. Every seed below failed one of the two.

## What it found

No seed has broken one of the five promises. These broke progress:

| Seed | Story | Fix |
|---|---|---|
| 4733, 4968 | A repeated forward left copies of one request, of equal priority, at two workers. Each gave way to the other, and they traded keys until both timed out. | Ties go to the lower tenure. |
| 6135 | Five workers stood still for seconds at a time. A young ready workflow may finish before an older ask is served, but it can itself be held back by a reservation that waits for the asker. We reasoned that out, then showed it in a script. | That courtesy lasts one patience at most. |
| 6456 | With one small entry in flight, a journal had a queue of seconds but few bytes, so admission never stopped. Meanwhile each repeat of a forward became another job. | Admission also counts queued entries. A forward that is still in progress is not admitted again. |
| 6125 | Two writers wanted a shared key. Each got it with its patience already spent, began a recall, and gave the key up before the recall ended. No round ended, so no patience grew. | An older writer keeps a key until its recall is over. |
| 10183 | Wide workflows over a few keys, on seven workers: about 2,500 asks and a handful of runs each second. Patience doubled six times at most, from 1 ms here, and a round took longer than that. | After a setback, patience is twice what the round took, up to 1,280 ms. |
| 233 | Write-back made one call at a time, of a fixed size, so once behind it could not speed up. | A large round makes larger calls. |
| 23282, 44768 | A worker that rejoined refused all requests for ever. Only a pong ended its probation, but any response stopped the pings. | Any response ends it. |

Reading the scheduler for 6135 showed one more: reservations that had run out stayed in the
queue, and enough of them hid ready workflows from it.

Options that we tried, each on the same seeds as the row above it:

| Change | Seeds | Healthy waits of 1 to 3 s | Longer | Setbacks |
|---|---|---|---|---|
| Before the fix for 6135 | 7,000 | 674 | 13 | 704,305 |
| A workflow loses its turn when a reservation holds it back | | 912 | 46 | 729,580 |
| **The courtesy is bounded in time** | | 738 | 0 | 721,422 |
| Before the fix for 10183 | 3,000 | 288 | 0 | 389,379 |
| Doubling up to 1,280 ms from any start | | 312 | 4 | 387,976 |
| **Twice the last round** | | 220 | 0 | 342,741 |

The long waits come from a few seeds, so those columns are noisy. Wide workflows that all
contend were still slow, until [the work moved instead of the keys](contention.md).

## 100,000 seeds

At commit 18ebd22, seeds 0 to 99,999 took 16 minutes on 8 threads and 56 ms of CPU each, on a
busy machine (load 60 to 125 on 32 cores). None broke a promise. Five broke progress: the two
about probation, since fixed, and these three.

- 59214 and 66725 have one worker, one append in flight and about one workflow in each entry.
  Its journal never rests, at 50 to 70 appends a second, and the final read does not fit in
  30 s. The test was wrong: 38 to 55 requests ended in each of those seconds. A wait for
  clients may now pass 30 s, but only if at most 10 of all its seconds ended fewer than 20
  requests. At that commit, with this rule, these two pass and the other three still fail.
- In 78318 an import of a new key waited 10 s with no fault, on a busy worker with batches of
  one. We suspect, but have not shown, that older workflows held back by reservations filled
  the four batches' worth of queue that the scheduler searches.

## Wrong guesses

- The first failures were the checker's. Of several cancels of one id it credited the first
  to be made up, which is not always the first to be sent.
- We expected random faults to reach every race. Of 27 bugs that we planted, four survived
  1,000 seeds. Two were hidden by the leads that a claim carries, which repair a stale record
  in passing. One needed a tenure that runs on between its verdict and its seal. So some seeds
  now lose leads, hold seals up, or cut a worker off from all but its journal. All four were
  then caught, but the two about read leases only once and twice in 3,000 seeds. Read leases
  are the thinnest part of the coverage.

## Read leases, again

Clients see a stale share only if they read at the right worker at the right time. So the
ledger now checks, at each durable write, that no unsealed tenure still shares the old value.
One seed in five also shares keys at a far lower threshold. Failures in 3,000 seeds:

| Planted bug | Before | After |
|---|---|---|
| A share that its recall overtook is used | 90 | 466 |
| A verdict on a sharer ends the recall | 2 | 12 |
| A late answer to one recall ends the next | 2 | 2 |

The last needs a repeated message and a lost one within a few milliseconds. A script guards it.

## 100,000 more

At f56f545 none broke a promise, and eight broke progress.

- Four spun on a share whose key's home had died.
- In 56672 a worker with no room for a hint gave up on a slow forward, took keys from its own
  forwarded copy, and was sent back there, for ever. It now repeats a forward to a worker that answers pings.
- 14377 and 42105 pass under the rule for long queues, with no change to the engine.
- 77623 is a long queue too, which that rule does not excuse: entries of 21 bytes and a cache of
  7 KB cost five appends for each request, so only 14 ended each second. Idle keys now wait while the
  journal is congested, but a full cache cannot, so such a seed may fail again.

One did: 110554, the only failure of seeds 100,000 to 129,999 at c4fc2b4. It has a cache of 52
bytes and entries of 13, and ended 12 requests a second on 57 appends. Not evicting from a full
cache while the journal is congested let that seed pass, but at the same rate, so we dropped it.

## The last six

At 60edea9, six of 100,004 seeds failed. All broke progress, and none a promise about data. We counted
each one's messages in its last 8 s, and followed the request that timed out.

| Seed | Story | Fix |
|---|---|---|
| 28896 | Workflows that chase pointers: 589 shares, 588 recalls, and 444 runs that finished. We had suspected patience. | A recall stays behind its share, and [the rest](contention.md). |
| 98678 | Seven workers fought over a few dozen keys: 21,677 asks for 603 runs. | [Rallies](contention.md). It still failed with those alone, since the oldest tenure was among the slowest, and passed with the next two fixes. |
| 23599, 61281 | No fight, but a queue of over 10 s for slow executors. Admission reckoned on one run for each job, and most runs missed. | Missed runs count towards a workflow's cost. |
| 40889, 88578 | One append in flight and entries of a few bytes. Every eviction took a round trip, so a request took three or four. | Releases share an entry, up to 16 KiB. |

A seed keeps its limits and its workload when the engine changes, so the hard ones stay hard: four of
these six failed again after the first fix, and no other seed of 100,000 did.

The test that every counter is reached then failed on runaways, which 6,000 seeds reached only
about 20 times. Now one in fifty parts that pass a limit takes 25 ms longer.

Since those fixes, 170,000 seeds over three commits have had no failure.

## Queues that admission could not see

At "engine: stop backing off a holder soon after it stops refusing", one of seeds 0 to 199,999 failed: 97648.
Each of its workflows names a new key after one counter, so they take a claim each, in turn, and 50 to 100
finish a second. Admission reckoned only the executors' time, and a lane never narrows below 512 jobs. So
over 10 s of them were admitted, and one timed out with no fault.

A lane now measures how fast it drains, and takes no job that would wait for
over half of its time. These sweeps ran on nine 8-core virtual machines. Every failure was such a timeout, and none broke
a promise about data.

| Commit | Seeds | Failed |
|---|---|---|
| dd7c4e6, before the fix | 0 to 206,999 | 25942, 147574 and 171244, all with ticket numbers |
| "engine: turn away work that a key's queue would not drain in time" | 0 to 206,999, and 138,000 of the next 207,000 | 128957 |
| A new lane starts from the whole worker's pace (dropped) | Stopped after about two and a half minutes | 128957 again, and 61395 |
| "engine: bound the queue of workflows that take turns with no anchor" | 0 to 206,999 | None |

In 128957 we first blamed a new lane, which had no history when hundreds of jobs joined it at once. That was a
wrong guess. The seed shares keys at the lowest threshold, so its counter passed for read-mostly, anchored
nothing, and gave its jobs no lane. Jobs with no anchor are now judged by the whole worker's queue, but only while
such jobs themselves end late, so that one key's queue does not shut out bystanders.

On seeds 23,000 to 45,999, the first fix took healthy waits of 3 s or more from 2,494 to 983, and refusals from
47.0 to 48.5 million. The simulator's forecasts also changed between those two runs.

## Soft claims

**In this simulator**, each record group is the real `Records` and `Grants`, with a queue in place of Raft, and each
worker has the real `Keeper`. A deposed leader goes on granting from a copy of its state, above all to workers that
are kept from hearing of its successor. Its proposals are committed, lost, or applied in the next epoch. Two replicas drop
tombstones at different times, and change places at each failover. Failovers at random times seldom find a grant that
matters, so most are drawn just after one. At rest, no group may be in grace or have a client, a grant or a row that says nothing.

The ledger had to learn that a grant need not be durable. We could have counted a grant when it is made, but a deposed leader
makes wrong ones that nobody accepts, or only when it is logged, which would miss two holders until one wrote. So it counts when a
tenure that can still commit accepts it, and is void if that is retired with nothing written. Two checks became stricter:
a key is free only once its holder is retired at that shard, and every replica must have every key at rest.

The machines had no wrong answer. Two things were changed:

- **A full table waited for the next tick** before it was persisted. With room for 14 grants, 3 seeds of 3,400 timed out with no fault.
  A claim that is put off now wakes the upkeep.
- **A leader's reports of whom it awaits ran the roster's clock**, so a grace period that no worker could reach expired them all in
  half a second. We found that by reading, while writing its first test.

**In the store's simulation**, each key had been claimed once and never freed, or had belonged to one client. Neither has a soft grant,
a late fact and a rising floor on one key. So four *rivals* now fight over 96 keys as workers do, judged by a shared record of what they
journaled, and work that would wait for a disk takes simulated time, so that a claim's rows go stale.

**That found a deleted value coming back**, in 6 of the first 36 seeds. The buffer's frozen half was laid over the table until the next
checkpoint, even once written, since an offer may be made twice. But not once a merge has dropped the tombstone that had beaten it. The
half is now dropped as soon as it is written.

**A hunt of 100 more seeds found a deadlock.** A parent lost its leader with a page on its way to a child, while a worker was dead. No page
leaves during grace, not even a second copy. Grace waited for that worker's retirement, and retirement for the page. The model could not see
this, as it checks no progress. A page that has left is now sent again at any time.

Of 12 bugs planted in the store, the seeds at first missed six. Late write-backs were drawn from all history, and so were nearly all far
below the floor. Recent ones catch one more. Two windows are too narrow for chance, and have scripts, and one bug was in code that only RocksDB
calls. No seed shows the last two, which [now have scripts](bugs/new-untested-guards-of-soft-claims.md): a leader that would reuse its epoch
after a restart, and a reply that the client has in hand just as it hears of a later epoch.

## 100,000 seeds of the new design

A first 15,000 seeds found that **a backlog which had stopped admission still waited for its write-back interval**, so a
worker with a tiny journal ran one burst every 500 ms. It is now written back at once.

At 7a7a810, seeds 8,000,000 to 8,099,999 took 16 minutes, and about 150 ms of CPU each. Three failed, and none showed a wrong answer.

- 8010247 and 8019160 had a cut with no timers. That was the simulator's own reader: a backup that was planned before there were
  queues, and began after, never scanned them. Both pass now.
- 8010135 had a table of grants with room for 15. We blamed the order in which a full table is shared out, but it was the pace: a leader
  persisted a sixteenth of its table for each round trip of the log, which there was one grant. It now persists half, and at most the 4 MiB
  that a real table always had. With only that change the seed passes at both commits where it failed, with under a quarter of the refused claims.

7111986, of an earlier hunt, was the write-back interval again. Its trace has one burst every 500 ms, and it passes with that fix alone.

A later hunt found the reader's mistake once more. In 9403939 a backup was opened 13 ms before there were queues, and a worker posted before it
had entered the snapshot. The reader now decides what to scan once all have entered.

## Still open

- In 7112559, at 1f36751, a job waited out its 10 s in admission. The worker's window was three, it finished about 40 jobs a second, and each of
  several flows may always queue 64. That seems to be the next item. It passes now, with no wait of a second since admission's window follows the commits, but nothing was aimed at it.
- A pace is known only once jobs have ended, so a burst that comes sooner is admitted unjudged. 61395 seems to be that: batches
  of one, about 125 answers a second, and some 1,400 requests let in within two seconds. It passes now, but nothing was aimed at it.
- A ticket's key that many jobs keep as a spare can become hot, and anchor them. We saw that in 128957, and left it.

## What it leaves out

Raft, the start-up rule and disks: each shard is taken to be linearizable and durable. Also the
server's shell, the encoding of messages, deployments, export, and the JavaScript runtime.

## Another 100,000, at `ddd1481`

Seeds 13,000,000 to 13,099,999 broke no promise, and two failed on progress. Both pass since the next change.

- **13049691:** one worker replayed its grants very slowly, and was never given up on. The others had been told "not yet" for 2 s, so they counted as idle and were
  unregistered. The straggler was then most of the group's clients, which is taken for the group's own fault. Any claim now counts as a sign of life.
- **13090808:** workers that followed a deposed leader for a minute asked it again with no pause, about keys whose holder they knew to be retired, or between it and the log. Both loops now pause.

At `38399a7`, seeds 14,000,000 to 14,099,999 all pass. The planted bug `later-grant-ends-a-grant` then escaped the simulator's first 1,000 seeds, though not its script.
Seeds 4829 and 5951 catch it. More seeds would only hide that the simulator seldom reaches that state, so we left the check failing.

That bug needs a claim to overtake another worker's grant, and then the claimer to be recovered before the first worker's write-back arrives.
So that is now an ambush: the claimer dies, and the other is cut off from the group. Now 34 of 3,000 seeds catch it, ten of them among the first 1,000,
where it was 2 of 6,000. All 34 pass without the bug.

## Dead letters

In the last phase some posts and some timers now throw. Their letters are consumed as events are. Each decided id that threw must have just one,
no other may have any, and a snapshot that has the outcome must have the letter. A bug that skips the letter when no outbox is at hand is caught
by seed 9. The engine had no fault. Our first check had: it took a timer's exception, replayed to a late cancel, for a cancellation.

## Two later misses

`horizon-not-heard-of` escaped 1,000 seeds once the engine had changed. It needs a worker that goes on committing with an old view for longer than
the id window. Half of the seeds with a window now dwell on that fault, and 16 of 2,000 catch the bug.

Of the store's spreading seeds 100 to 219, seed 122 failed with "tenure 69 is not retired". Its trace shows the retirement applied in a new epoch, and
then a deposed leader granting to that tenure from memory. The rules allow that, and the tenure is sealed. So the bookkeeper's check asks too much
of a soft answer. It has not been changed.

## 10,000 more, and every planted bug, at `09c0161a`

All 259 planted bugs were caught. A seed now takes about 0.37 s of CPU. Seed 3995 failed with nothing planted, and so did five of the 10,000 from 20270108000000.
None gave a wrong answer. All but the last two pass at that commit with only the changes below, as does 20270108009239, a timeout that we did not trace.

- **3995 and 20270108004637:** an import's confirmation went to another worker, as a balancer may send it, and that one was full and refused it. The batch
  then kept its keys for its whole 10 s, and its retry timed out behind it. Confirmations now have 1 MiB of their own. To exempt them would have left them unbounded.
- **20270108003691** was the ledger's mistake. An early release reached its journal 49 ms late, after two later holders had written the key and shared it.
  The ledger took it for a write behind that sharer's back, though the sharer had the newest value. A release that a claim has already brought is no longer checked as a write.
  Its value was checked when that became durable.
- **20270108007555 and 20270108009513 still fail**, with "requests never ended". In the first, the only worker has 22 KB for requests, and the 13 that were left are imports, as far as we looked.
  Many imports' clients are killed once before they confirm, and each such batch keeps its memory until its timeout, so the others are refused. In both, imports were still committing when the time ran out.
