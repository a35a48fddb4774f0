# A backlog on a hot key

## The problem

A backlog batches perfectly, so it should be the cheapest work there is. But after a hot promo's holder was paused,
hot rides had a p99 of 4.8 s and more at `88da7a1`, and 225 to 6,654 of 300,000 were never answered.
`docs/results/scenarios.md` at `c17ab39` has the same runs after these changes.

We gave the placement example (`crates/engine/examples/placement` at eb77ac0) forecasts, and clients that retry as `bench` does.
Then we printed why each request was refused, each handoff of the promo, and what its holder's jobs were waiting for.

## The causes

1. **Ten thousand jobs gathered at once.** Their claims passed the bound, so the holder refused work while its executor was
   idle. The keys that they borrowed went home again before most had run.
2. **Those losses made jobs rally**, and a rally took the promo away from its own backlog, twice in 40 ms.
3. **Every job of a backlog ends late**, so its lane narrowed while it drained. Each refusal narrowed an entry worker's
   lane too: in half a second, 11,000 refusals at holders became 49,000 where the rides entered.
4. **The estimate of the wait** was drawn from a backlog's first jobs, which are its slowest.

## The design

- Only 512 of a hot key's jobs have a turn at once. The rest wait in its line, with
  no keys. A job that is slow to gather gives up its turn, so a slow store or a lost worker idles nothing.
- A key [stays with its backlog](../crates/engine/src/leases/contention.rs) unless a much hotter key wants it. After a loan
  it is at home for as long as it was away, and the jobs that waited there have had no setback.
- A key's lane may be twice as wide, and does not narrow while it is shrinking by itself.
  A job that waited for another worker's key is allowed six more round trips before it is late.

## In virtual time

`paused-owner 40 15000 14 --quorum-us 6000 --hop-us 1000 --row-ms 250`, with seeds 1 to 3. The promo is served again after
about 2 s. "Drained" is the time from the pause's start until fewer than 1,000 requests are open, where 450 is usual.
The floor is calculated from the holder's raw speed. "After" also has that hour's other changes to the engine.

| `--run-us` | Floor, s | Drained before, s | After | Refusals before | After |
|---|---|---|---|---|---|
| 30 | 2.4 | 3.75, 3.25, 3 | 2.5, 2.5, 2.5 | 53,809; 52,292; 39,292 | 0; 0; 0 |
| 70 | 3.1 | 3.75, 4.5, 4.25 | 3.5, 3, 3.25 | 41,935; 88,942; 75,832 | 119; 1; 23 |
| 100 | 4 | over 8, 7.5, over 8 | 5.5, 4.5, 4.5 | 197,902; 147,395; 159,344 | 64,649; 2,909; 9,654 |

With all the rest but no line, the first row had 55,000 to 72,000 refusals, and the last had not drained after 6 s.
Nor had it with 1,536 turns.

`tangled 4 10000 11 --run-us 30`, on the same network, had 4,109, 9,504, 10,951 and 13,168 requests open 3 s after its pause
began. Now it has 5,499, 5,697, 4,609 and 5,356.

## On real processes

All are from an 8-core virtual machine that also ran the store and the generator, old and new alternately, at scale 0.02 or less
and for 6 to 12 s. Its host took under 5% of its CPU. "Before" is `f544ee9`, so "after" has that hour's other changes too.
The books balanced each time. **The goal's own run, with 40 workers on 32 cores, is not shown.** Four tries there shared the machine
with builds, at load averages of 50 to 180. In them the holder's engine thread mostly waited for a core, and none drained.

| | Before | After |
|---|---|---|
| **`paused-owner`, 6 workers, 5,000 + 5,000 a second** | | |
| Hot rides' longest wait, s | 3.7, 3.9, 4.8 | 3.4, 3.5, 3.5 |
| Hot rides sent again | 25,424; 31,349; 43,728 | 16,116; 7,580; 7,456 |
| p99 of what was due in the second after the pause ended, ms | 342; 582; 1,122 | 258; 379; 385 |
| **`hot-promo`, 40 workers, 5,000 + 5,000**, which fills the machine | | |
| Hot rides' p99, ms | 6,160; 6,095; 6,554 | 676; 2,163; 440 |
| Bystanders' p99, ms | 3,637; 3,670; 2,277 | 610; 510; 414 |

Everything was answered. The longest waits include the paused worker's own clients, who wait 3 s at least. The second case is on a
knife's edge: in three earlier and longer runs, the old program had 610, 684 and 5,177 ms for hot rides.

With 12 workers and 8,000 + 5,000, the machine has little to drain a backlog with. Before the last fix below, hot rides' p99
was 4.5, 4.1 and 4.9 s, against ∞, 4.5 and 4.7 for the old program. That is no clear gain.

## What we got wrong

- **We stopped counting a key's loan as a setback, and let ready jobs keep a key for longer** ("engine: a loan is no
  fight, and a backlog's first jobs say little of its speed"). That kept the promo in place, but real fights then ended late.
  `verify --rate 10000` had waits of 7.4 s after a pause and 5.7 s after a kill, against 2.2 and 0.7 at most. The `tangled` scenario was
  written to find which change had done it, and both had. With them removed, three runs had 2.1 to 2.2 s and 0.3 to 0.5 s.
- **Turns that lasted until the job had run** held a key to 512 jobs for each round of gathering. With a quorum write
  of 60 ms, hot rides fell behind for good, where they had kept up before.
- **Then slow turns ended only while the queue was short**, and few claims were out. Virtual time showed nothing
  wrong with that. On 40 crowded workers, whose rounds take 200 ms, all three runs collapsed.

## Why a hot promo slows bystanders

In virtual time, with 40 workers, 15,000 rides a second and 5,000 hot ones:

| A quorum write and a hop | Traffic | Bystanders' p50 and p99, ms | Hot rides' | Local, % |
|---|---|---|---|---|
| 0.6 and 0.15 ms | `steady` | 1.3, 2.5 | | 78 |
| | `hot-promo` | 1.3, 3.6 | 2.7, 4.6 | 51 |
| | With `--counters` | 1.3, 2.5 | 1.3, 2.5 | 96 |
| 6 and 1 ms | `steady` | 14, 23 | | 78 |
| | `hot-promo` | 16, 37 | 24, 41 | 32 |
| | With `--counters` | 14, 26 | 14, 26 | 95 |

In the slower case a quarter of all rides are hot, and go to the promo. A sixth enter at another of a large city's workers.
**Another quarter find their fee account on loan**, for a large city's is hardly ever at home. A loan is two appends and two hops,
and that is all that bystanders' p99 grows by. So there is little waste to remove: the cost scales with the quorum write.

Real processes agree. Two runs each, alternately, with 12 workers on the 8-core machine, 6,000 rides a second of which a
quarter were hot, and 2 to 9% stolen. They lasted only 6 s after a warm-up of 4, in which few counters had split.

| | Bystanders' p50, ms | Their p99 | Local, % |
|---|---|---|---|
| `steady` | 25, 30 | 58, 70 | 88, 88 |
| `hot-promo` | 33, 41 | 93, 110 | 38, 37 |
| With `--counters` | 28, 37 | 80, 102 | 76, 73 |

We found no design that avoids the loan for plain keys:

- A grant that left before its handoff was durable would make one journal rest on another. A paused borrower would then
  end the tenure of every lender. That was ruled out on paper.
- Gathering the fee accounts at the promo's holder [gets worse with more workers](placement.md#one-hot-promo).
- Sending a borrowed key home without waiting for jobs that are still gathering left bystanders' p99 at 39 ms in
  virtual time, and took hot rides' from 46 to 49.

## Keys that are named after a number

A workflow that reads a counter and writes `order:N` learns its key only by running. All that waited learned the same key,
so one finished for each claim.

Writing a key without its lease would need a new safety rule, since somebody may hold it. Holding a part's results until its
claims return would need a way to undo them. A [rehearsal](../crates/engine/src/execute/reconnaissance.rs) needs neither, for it only chooses what
to gather. It begins when a run finds that another has taken the key that it had discovered. It costs one more run each.

At first every key that a rehearsal missed was guessed to be absent, which does nothing for taking items from a queue. Then
each was given the value of the last item, and two of 10,000 simulated seeds failed: a workflow was handed that for a key of
quite another kind. Now only keys whose names differ from the item's in their digits alone get it.

**A choice is not a sequence.** At first one key taken by another run was proof enough. But `verify` has workflows that choose between
two keys by a value's parity, and we think those were taken for sequences. At 40,000 jobs a second, a kill then took 4.1 to 7.1 s to
drain, in five runs. Switching off each of the day's changes in turn showed that only rehearsals mattered. Now a workflow must first have run out of spare
keys, which one that only chooses never does. The same kills drained within 0.65 s, in two runs. A sequence is noticed four claims later, and the
real runs below were made before that.

In virtual time, `tickets 4 20000 4` finished 1,918 a second, and now finishes all, with a p99 of 9 ms. On the 8-core machine,
256 callers in one Node.js process sent to four workers for 3 to 5 s, old and new alternately:

| Workflow | A second before | After | p50 before, ms | After |
|---|---|---|---|---|
| Writes `order:N` | 1,283; 809; 1,375 | 6,880; 5,335; 8,508 | 194, 279, 175 | 31, 36, 26 |
| Reads it first, and has no `keys` | 1,247; 885; 1,127 | 6,448; 6,471; 7,393 | 208, 285, 225 | 38, 39, 30 |
| Takes the next item of a queue | 1,382; 1,130; 1,302 | 6,640; 7,206; 9,329 | 175, 237, 187 | 34, 31, 26 |

## What is left

- The holder's engine thread spends 40 to 80 µs on a hot ride, in a flat profile. That, and not the executor, is its raw speed.
- A rally can still take a key from its backlog. On a crowded machine that was seen to start a collapse.
- Bystanders whose fee account was on loan to the paused worker wait for its recovery.
- A rehearsal stops at a counter that was not gathered, and does not notice a queue whose items are changed rather than deleted.
  Those still take a claim each.
