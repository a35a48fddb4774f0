# Keys that expire

**The problem.** Kestrel's peak makes 2 billion keys in 42 minutes. Ids had a window, but a receipt could go only by a timer of
its own, which costs more than the receipt.

## Who deletes a key

`tx.now` comes from the worker that took the request, and does not rise along the serial order. If a deadline only filtered reads,
one run could see a hold gone and a later one see it alive. So the run that finds a deadline passed deletes the key, under its lease.

The plan was a transaction of its own, before each run, over all the run's keys. We delete as the key is read, and mark that write as one
that an abort keeps. That costs nothing for keys that are declared and not read, and needs no second kind of commit. A run with only a read lease
misses, as for any write.

## Which clock

This is the first design. [Two bounds](store-time.md#two-bounds) have since replaced the store's one time, and a deadline behind the horizon is now [sheltered](bugs/r2-30-a-clock-that-was-ahead.md).

A deadline has passed when `tx.now` and the store's clock both say so. A worker reads the store's each second, and so knows it
between two bounds. If the deadline is between them, or there has been no reading for 10 s, the run is `unavailable`. Making it wait in the engine
would have needed a new kind of waiting, for a case that arises only when the meta group is down.

A clock that is *behind* was not in the plan, and destroys more: a day behind, `ttlMs: HOUR` gives a deadline that has passed for everybody else.
A run cannot tell a slow clock from a request that has waited. At first it guessed that 30 s meant a slow clock, and a smaller error shortened a life by that much.
Now the worker that takes a request notes its lag, if that is over 100 ms, and `ttlMs` counts from `tx.now` plus the lag.

- Asking for the store's time would take a lock that all intake threads share. They read an atomic offset from the steady clock instead, once a batch. That is also right at once when the wall clock is set back.
- A submission's layout cannot grow, so the lag travels in a new kind of forward, from version 22, and only when there is one.
- A worker that has never read the store's clock says so, and the run then counts from the store's time as it knows it.
- On real processes, a worker's clock was set back by 1, 5, 20 and 29 s and by a day, from its start or just before a call. A key that it gave 3 s lived 3,002 to 3,004 ms for another worker. Five of the six calls were forwarded.
- Correcting `tx.now` itself would need no format, but would let PostgreSQL's one clock move every workflow's time.

## Keys that nobody touches

The store drops idle keys that are behind the *expiry horizon*, as it forgets ids. That horizon never falls, since replicas drop rows at
different times. If it ever got ahead, no short-lived key could be written until time caught up. So it has three guards:

- It trails the earlier of the store's clock and the sweeping worker's by a minute. PostgreSQL's clock is one machine's, so the store's alone would not do.
- It moves at most twice as fast as the store's logical clock. A cluster that was stopped for a week takes a week to catch up, which delays only the disk.
- It stands still during a snapshot, since a dropped row takes its before-image along. For the same reason no deadline behind it may be written.

**On PostgreSQL** these were weighed, and only the last was built:

| Option | Why not |
|---|---|
| A partial index on deadlines | An index on `value` ends heap-only updates, for every key. |
| A table of deadlines, kept by a trigger | A new table stops an earlier dump being restored over the schema. |
| A scan of all users' keys each 30 s | It costs those who use no deadline. |
| **That scan, only if a 4 MiB sample has an expired key** | Chosen. It keeps no state, and its cost follows the garbage. |

## Listings

A listing reads names from the store, which has no clock for it. Reading each page's values to filter them would have doubled its cost,
so the request now carries the time.

## An independent check

Every sentence of the manual was tried on three workers, with the built-in store and traces, and with PostgreSQL and none. The simulator and `verify` gained a workload, judged by one rule.

- The feed, replayed, gave the export after aborted runs, dry runs, `GET`s and ranges had deleted expired keys. It named a query as the workflow of such a deletion. Mended.
- A worker's first request after a start was right, and a clock a day ahead or behind destroyed nothing.
- **A clock 20 s behind did:** a key that it gave 10 s was gone at once for the others. The worker that takes a request knows that it is behind, but the request has no room to say so. That took [a new format](#which-clock).
- **Beside a worker of the previous release**, a `put` with a deadline committed there without one. Refusing deployments that mention `ttlMs` or `expiresAtMs` would refuse programs that only have such a field.
- 200,000 imported keys of 500 bytes expired with no request. PostgreSQL kept the 287 that a worker had cached, and the built-in tables ended at 426 KiB.

## Why a deploy is not refused

A query shows when a deployment loads. A deadline or `tx.sorted` shows only in a run, and the previous release runs it unaware. None of these was built:

| Option | Why not |
|---|---|
| Refuse code that names them | It refuses working programs with a `ttlMs` field, or a `sorted` method of their own. |
| Refuse such calls on the first parameter of `run` | It misses every helper that is passed `tx`. It also refuses code that is deployed early and called after `finalize`, as `verify`'s is. |
| Add a guard to the code | A workflow can only abort there, which uses up the id. |

A worker of the previous release would accept the deploy in any case. [A guard at loading](bugs/r2-36-older-worker-misreads-code.md) was built later.
