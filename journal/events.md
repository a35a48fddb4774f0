# Events and timers

## The problem

A rides application could not be finished: a top-up could not send its email, and a hold could not expire. We wanted both
inside the commit, at an event for every settle, with no broker, and at no cost to workflows that use neither.

The store rules out the usual answer, a table that is scanned in order. It orders keys only within a hash slot, and drops
tombstones only when it merges a whole table, so a scan for the next event would slow down with every acknowledgement.

## Options

Only the last was built. The others lost on paper, so their figures are estimates.

| Option | Why not |
|---|---|
| A key for each event | A claim and two more facts for each settle, and finding them needs a scan. |
| Consumers read the journals | They are trimmed within a second, and a backlog would make recovery long. |
| The commit appends to its topic's key | Every settle in the cluster takes turns on one key. |
| The commit appends to its worker's key, as one of the job's keys | That joins all of a worker's chains into one, on one executor. |
| One transaction moves outboxes into the topic | The topic's key visits every worker in turn, about 4 ms each. |
| A FIFO of numbered pages for topics, and a timing wheel for timers | Two mechanisms, and each next page is a contended sequence. |
| **Outboxes, chunks, and an index of hints** | Built: [how it works](../docs/internals/layers.md#events-and-timers) |

Three things keep it small.

- **A part is handed an outbox that nobody is using**, and no job waits for it. If there is none, the run misses a key, as any may.
- **Chunks hold all the truth, and only ever shrink.** So an index may be told of one late, or twice, and no transaction needs
  both. The index is a hot key that work goes to, and carries only pointers. Messages go straight from producer to consumer.
- **A timer is an event with a time, consumed by a worker under an id.** Exactly once is then promise 4.

The loops are futures over a small `Host` trait, so the simulator and the testbed run the very ones that a worker does.

## What it costs

The machine was shared, with two to four times as many runnable threads as cores, so the delays are upper bounds.

| `bench steady --rate 30000 --workers 4 --scale 0.01` | p99 of a settle | CPU a settle, workers + store | Request to consumer |
|---|---|---|---|
| Without events | 47 ms | 107 + 92 µs | |
| `--events` | 36 ms | 143 + 108 µs | p50 50 ms, p99 141 ms |

That was before the change to sorting below. With 2 million timers pending, each at a random time in 12 minutes, which is the worst order for the index, they ran late
by p50 44 ms and p99 1.6 s. Three workers set them at 94,000 a second. Of 400,000 that were due at one instant, each ran once, within 30 s, in workers of 50 MB. Neither 140,000 events a second, nor 10 million timers,
nor 300 workers has been measured.

## What went wrong

- Three workers swept a retired tenure's outboxes at once, with a timeout of a second. On the simulator's slowest network they took
  its 65 keys from each other for ever (1 seed in 300). Now only the oldest worker sweeps, and only a step that is forwarded has a short timeout.
- A worker whose clock jumped ahead would have run every timer up to then, each with a `tx.now` that looked right. So a
  message is due only by the store's clock too. That took the one addition to the store: a request for its time.
- A run with no outbox asked for any of the 64, and a round sorted all that were written. Near saturation that kept every one busy,
  so more runs missed: at 50,000 a second on a starved machine, 37% were run twice, the journal was four times its usual size, and
  15,000 a second committed. Now misses ask for four, a round takes half at most, and it goes ahead of other jobs: 10%, twice, and 26,000.
  Without events that machine just held the 50,000.
- A slow journal made outboxes larger, and they made it slower: one run at 30,000 a second fell to 7,000. Now a part prefers an outbox
  that is already in the open entry. The next two runs held 30,000 and 50,000, at 97 and 86 µs in workers against 89 and 60 without events,
  and with events arriving at p99 500 ms. But the machine was so starved that a run without events collapsed too, so this needs a quiet one.
- With an id window, a cancellation would have been forgotten before its timer came due. Dating it at the timer's time mended that, but not the next.
- A timer counted as first sent at its time, so one that came later than the id window was refused and dropped: after an outage, with its
  workflow removed, or in any restore of an old backup. The simulator's check excused just that. [See below](#late-timers).
- An event got its id when it was sorted, so one that a backup found in an outbox got another at the restore, and a consumer that
  had seen it could not tell. [See below](#ids-that-survive-a-restore).

## Late timers

A late timer cannot just claim a new time of first sending. It may have run, or been cancelled, and that may have been forgotten.
So the evidence must last as long as the message does.

| Option | Why not |
|---|---|
| A marker key for every timer, deleted by its run | A claim and a second run of each workflow that schedules one |
| The run removes its own message | The 256 timers of a chunk would take turns on it. |
| Hold the horizon behind the oldest timer that is due | One stuck timer would stop all forgetting. |
| **Pin the id's date until the message is removed** | Built. It costs a second write of each timer's id. |

Each delivery counts as first sent at the end of its lease, and unpinning dates the id no earlier. So a worker that was paused with a
batch meets either the outcome or rule 14. Ids are not forgotten while a snapshot is open, or a backup could have the timer without its outcome.

With a window of 5 s, a million timers due at one instant each ran once, in 22 s, on a shared machine. So most were later than the window. Other
requests took 11 ms at worst meanwhile. On PostgreSQL, 200,000 took 16 s.

Pinning only at a timer's own run or a cancel was not enough. [Every timer now has a placeholder](bugs/04-timer-id-runs-twice.md), at the cost of the table's first row.

## Ids that survive a restore

An acknowledgement finds its chunk by the event's id, so an id drawn at `emit` would need an index of its own. Instead an event's chunk
and place now follow from what is before it in its outbox, and a restore works them out again. The price is that two outboxes no
longer share a chunk. That does not show in `bench steady --rate 80000 --scale 0.01 --events`, run once each for 6 s on a quiet machine:
107 + 70 µs a settle in workers and store, against 100 + 76 at `7b71efe`, with events arriving at p99 79 ms against 139. The engine and the store had
other changes in between, so that rules out only a large cost.

## Ids that are made up

A made-up id has no marker, so scheduling it again must be recognised from the id alone. That was done by its form, and a user's own id
of that form was silently dropped. An error would have broken "scheduling an id again changes nothing", and a marker for every timer lost above.
So a made-up id now ends in a checksum of 64 bits, and no form is reserved. It also has its request's time in place of its timer's, so
that many timers for one midnight do not rest on the seed alone to differ.

## The backlog

Counters of events in and out drift with every restart, and an exact count in the index would need steps that cannot be repeated. So each
pointer says how many messages it leads to, and the oldest worker adds up the indexes' records each second. Pointers in spilled pages go stale
until a consumer reaches them: after 100,000 dead letters had been acknowledged and never received, the gauge still said 92,471. So
`leaseflow dead-letters` ends by going round the topic once.

## What is left

- An outbox is journaled whole each time that it is written, so the journal takes two to three times the bytes, and more when sorting falls behind.
- There is no gauge of the oldest event's age, and no way to drop a topic but to consume it.
- Nothing but the sweeper looks at a dead worker's outboxes, so its last few milliseconds of events wait for its recovery.
- A waiting consumer polls its topic's index every 15 ms, once for each worker. Nothing pushes.
