# Trial deploys

**The problem.** A bad deploy that was rolled back within 4 s, at 1,000 payments a second, aborted 3,745 payments for good.
A workflow has no I/O, so new code can run on a real request and be dropped. [The guide](../docs/guides/trials.md) says what was built.

## Every end of a trial is a deployment

A stop must mean that no worker commits with the trial's code again, even a worker that is paused. A deploy already promises that of old code.

| Option | Why not |
|---|---|
| A second counter in each renewal, with a barrier of its own | It changes the heartbeat's layout, and repeats a protocol that is already simulated. |
| Every change of a trial is a deployment | Each `set` would reload every sandbox, and push a kept deployment out. |
| The trial is first in the list of deployments, with a flag | The last release's client, the dashboard and `restore` take the first for the current one. |
| **A trial has the next number, and joins the list only as it ends** | Chosen |

A promotion makes that number current. A stop deploys the current code again. `View::deployment` never names a trial, so backups, the archive
and standbys needed no change. The price is that a stop uses one of the eight kept codes, as a rollback does.

None of these was built and raced, since they differ in what they must prove and not in speed.

## The store keeps the findings

The overview asks each worker for its figures, and forgets those of a worker that has died. `--check` would then pass after a restart.
The failures must also be added up somewhere, to stop the trial. So each worker sends what is new to the meta shard, with a sequence number, and that stops the trial in the
same step. The pause between reports grows with the cluster, which bounds them at about a hundred a second.

## A compared request runs three times

The new code runs, the current code is rehearsed, and then the current code runs for real. Two runs would do, if the real run were recorded.
But then the path that commits would differ between a trial and none. At 5%, the two further runs add a tenth to the number of runs, and a run is a small part of a settle.

A dry run already records effects, but it reads counters and split values whole. In a comparison that would merge each city's fee account at every twentieth settle.
So the trial's recorder passes every call on, and notes a counter by how far it moved. Both versions see the same portion of a split value, and each must prove
that it only added to it, or both run again on the whole.

## What was added to the design

- An exception or a refusal that the current code shares is no failure. Otherwise any client with bad arguments stops any trial.
- A live run that schedules a workflow which only the new code has is skipped. After a stop its timer would wait for ever, and hold its money.
- A trial that goes back for keys eight times is skipped, so code that chases keys cannot starve a payment.
- The trial's `keys` is never called, so a runaway there cannot hold the network's thread.

## Cost

With no trial, a run pays for a few checks of a null pointer. By callgrind, `bookkeeping settle 100` went from 487.2 to 487.7 million instructions for 15,002 jobs, which is 0.1%.

One secured cluster with the archive on, two workers and 3,000 settles a second, was switched between shares every 4 s with `trial set`. The machine had other work, at a load of over 100.

| Compared | The workers' µs of CPU a settle, in each round | Median |
|---|---|---|
| 0% | 89, 90, 125, 180, 111, 121, 138, 152 | 123 |
| 5% | 105, 115, 144, 149, 109, 116, 129, 136 | 122 |
| 100% | 115, 161, 193, 133, 159, 151, 177 | 159 |

So 5% is lost in the noise, and a twentieth of the cost at 100% is 2 µs.

Code that always throws was tried five times at 5% of 1,000 settles a second, on three workers. The trials stopped themselves 372 to 697 ms after they began, with 15 to 20 failures.
Each of the 40,107 settles was answered at its first try, and the books balanced.

### At a high rate

`0cdfd495` ran `bench steady --tls --archive --rate 100000 --scale 0.02 --warm-up 6 --seconds 10 --answers-only`, on a new cluster each time, on 32 cores. A trial compared the same workflow at 5%, and its status was read every 2 s. In the order run:

| Trial | Workers' µs a settle | The store's | p50 ms | p99 ms | CPU seconds withheld, in about 23 s |
|---|---|---|---|---|---|
| None | 64.8 | 61.7 | 22.9 | 51.2 | 130 |
| 5% | 66.6 | 63.2 | 19.5 | 37.1 | 115 |
| 5% | 67.0 | 65.3 | 11.0 | 22.8 | 49 |
| None | 57.5 | 63.5 | 8.4 | 17.5 | 29 |
| None | 66.2 | 64.7 | 12.4 | 29.1 | 51 |
| 5% | 68.9 | 65.8 | 10.4 | 27.1 | 45 |

Every request was answered. Each trial compared over 60,000 runs, with no failure or difference. It cost workers 1.8, 9.5 and 2.7 µs, and p99 followed the host rather than the trial.

## A wrong guess

The first check in `verify` finished its last jobs one after another, and each fourth waited 3 s to be sent again. It ran out of time, and blamed the cluster.
