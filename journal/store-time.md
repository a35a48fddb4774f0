# The store's time, from a majority of its nodes

## The problem

A timer was due when a worker's clock and the meta leader's both said so. Where three machines each have a worker and a store node, as in the Kubernetes manifests, those can be one clock.
With that machine a day ahead for 5 s, 30 of 30 timers ran an hour early. The same clock took an eighth of a second off the id window each second.

## Options

| Option | Verdict |
|---|---|
| Each worker asks several nodes | Not built. The id window moves inside the meta state machine, so it would need a second mechanism. |
| Followers refuse an entry whose time is ahead of theirs | Not built. A wrong clock would then stop the meta group, and it would change Raft. |
| Readings ride on Raft's heartbeats | Not built. It touches the path of a commit, and a group of one replica has none. |
| Readings ride on the answers to probes, and the leader stamps each meta entry with the majority's time | Chosen. No new message, and nothing that is stored or applied changes. |

## What had to be thought about

- **Too few readings.** With one node of three down, the lower of two is taken, so a slow clock makes timers late and a fast one does nothing. With none, the leader's own clock cannot be trusted, and waiting
  would stop every renewal behind a path that drops only probes. So the time then runs from 1970: leases go on, and nothing is due.
- **Jitter.** The logical clock adds up every step forward and ignores steps back. A median that wobbled with each probe's delay would run it fast, and expire workers early. So a reading is kept while later ones agree with it.
- **The leader's monotonic clock** counts readings on, and a tool that fakes time moves that too. So it is taken in steps of at most 125 ms.

A worker had two estimates of this time. The other went with [the dates of imports](confirmed-batches.md).

The scripts are in `crates/store/src/simulation/clocks.rs`, and the planted bug is `store-time-from-its-leader-alone`.

## Two bounds

That time is only a lower bound, and workers used it as an upper one too. On PostgreSQL, or on one node, it is also just one clock. [Lives ended early](bugs/r2-28-lives-end-early.md), and [keys were shown late](bugs/r2-29-expired-keys-are-shown.md).
Now a worker has an `Earliest`, which can only say what has passed, and a `Latest`, which can only begin a life. The second may be unknown.

| Question | Chosen | Not built |
|---|---|---|
| Who checks a store with one clock? | The median worker. Each gives its time as it asks for the store's, so there is no new traffic. | Asking peers directly needs a new protocol between workers, and waits for paused ones. Letting a leap count only slowly makes timers a week late after a week's stop. |
| Where does the upper bound come from? | The probes that a worker already sends to each node, counted from when they were sent | The leader's readings, which are stale in the very pause that matters |
| Two workers disagree, and the store sides with one. Who is wrong? | A worker vouches for the time that the store last confirmed, counted on by its steady clock. So one whose own clock jumps raises no doubt. If it was wrong from its start, the time is unknown. | A plain vote of three, which the machine with two of the votes wins |
| Every clock leaps at once | It is doubted for 30 s | For ever: it may be a correction |
| May most workers outvote a store that is ahead? | No. The time between them is unknown. | They may all be on one machine that was paused. |

Wrong guesses:

- A fast worker's `afterMs` was first counted from the upper bound, as its `ttlMs` is. But a timer's workflow may check `tx.now` against a time that it was given, as `verify`'s does. So it is never counted from before `tx.now`, and is refused beyond a minute.
- The simulation found a right worker outvoted just after the store's machine was paused, since the others' times are counted on by a clock that had stood still. It also found keys going 0.4 s early, since that clock gains a quarter of a second at a leap. So for the first 1.5 s of a disagreement, the bounds take in what the worker itself knows.

## What an independent check then found

- An upper bound is safe against a life that is too short, and not against [one that is too long](bugs/r2-new-one-fast-clock-lengthens-lives.md).
- Several nodes [may share one clock](bugs/r2-new-one-machine-outvotes-a-right-worker.md). The meta shard now notes which side of a disagreement moved.
- A worker's word [must outlast its tenure](bugs/r2-new-machine-boots-ahead.md).

Two old assertions cannot hold with two bounds. A key was served when the store's clock was ahead of the workers', but that is also what workers see whose machine was paused, so it is unknown.
And the simulation of queues ends by moving every clock ahead at once, which is what one wrong machine looks like, so its timers wait out the 30 s.

## A standstill that ends no tenure

A virtual machine can be paused with all its clocks. Nothing on it can tell, until it hears another machine. If its tenure ends meanwhile, it reads the time before it serves again.
But a pause may be shorter than the tenure's timeout, or stop the only store node too. Then that worker's bounds are behind by the pause until its next reading, about a second later. A life that it begins in that second is as much shorter, and it may show a key as much too late.

Closing that takes a round trip after each request has come. These were worked out, and at first none was built:

| Option | Why not |
|---|---|
| Read the time at intake | Nobody knows yet whether the run will meet a deadline, so every request would wait. |
| Hold a run that meets one, and run it again after a reading | It doubles those runs, keeps their keys for a commit of the meta group, and makes that group's load follow the traffic. |
| Hold the journal's append, and end the tenure if a standstill shows | Commits with no deadline share that append. A forwarded request has already left. |

The second was [built later](bugs/r3-13-standstill-shortens-lives.md), for deadlines within a minute.
