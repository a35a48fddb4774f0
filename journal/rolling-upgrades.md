# What a rolling upgrade costs, and checking one from outside

The goal is that, secured and at half of the peak, no request fails and no second's p99 passes 100 ms while every node
is restarted on another program. All real timings here are from a shared 32-core machine with a load average of 60 to 90.

## The benchmark

`bench rolling-upgrade` restarts each node as soon as the last is ready, since that is what the docs say and what a script would do.
Spacing them evenly would have been kinder to the store, whose groups take three seconds to return to a node.
Its clients are those of every scenario: each request goes first to its city's worker, and to another if that is gone.

**It could not be timed.** At 3,000 a second, the worst second *before* the upgrade had a p99 of 362, 700 and 5,177 ms in three runs. Of four
runs at 20,000 or 40,000, three had requests that ran out of their 10 s even before it began, and so did one at 3,000 once it had. So the goal is neither met nor missed here.

## A worker's restart, on a script's clock

A sixth of the traffic needs the cold keys of the worker that stops, so its whole wait shows in the p99. We read that path,
and timed it in [scripts](../crates/engine/src/scripts/restarts.rs), in which the store and the network take no time. Each tries every phase of the timers.

| Wait | Before | After | By |
|---|---|---|---|
| From a stopped worker's port closing until its keys and forwarded jobs are taken over | Up to 70 ms | 10 ms, which is one tick | Asking for the view at the first refusal, and looking at forwarded jobs when it comes |
| For a key, at a worker that has just joined | Up to 50 ms | 10 ms | Asking for the view as soon as a message cannot be addressed |
| What its recovery must read and write back | Up to 500 ms of writes, and 2 MiB that is not trimmed | One tick's | Writing back and trimming at once while it leaves |

The recovery's six rounds to the store come on top of the first, as does a client's failover of up to 35 ms. Early renewals still keep within
2,000 a second for the whole cluster, so with hundreds of workers the first two rows gain nothing.

A stopping worker also freed its cache on the thread that may then carry its recovery. Another thread now does. That was not measured.

We left out a farewell message between workers. The closed port says the same, unless a slow client keeps the worker from exiting, or its address
vanishes with it. The others then hear at their next renewal, within 200 ms. The store's handover was left alone: `restarted-store` had measured 33 to 81 ms.

## The fault in `verify`

A fault of its own would have overlapped nothing, since each is healed before the next. So the cluster starts on the previous release,
every fault in the first half of the round has a node swapped while it lasts, and `upgrade` comes in the middle.

Finalizing takes a fraction of a second, and one crash at a random time would seldom land between its steps. So it is killed after 2 to 4 ms, and after twice as long each time,
with its worker and some store nodes. One run's crashes left it *not begun* four times, *half done* three times, and then *raised*. After each, a node is
put back on the previous release, which must serve if `upgrade status` says that it can. It found no bug.

## From `cab0d3a5`, by hand

Keys of 100 bytes were imported into 3 store nodes and 2 workers of `cab0d3a5`. Its own `verify --url` then ran, every node was killed,
and another program was started with the same commands. The seconds until every `/readyz` answered:

| Store | Opened by | 300,000 keys | 3,000,000 keys |
|---|---|---|---|
| Built in | The new program | 1.73, 1.22, 2.43 | 3.59, 4.77, 4.51 |
| Built in | `cab0d3a5` again | 1.18, 2.04 | 4.13, 4.01 |
| Built in, with `--cache-mib 128` | The new program | 1.12, 1.91 | 3.27, 2.71 |
| PostgreSQL | The new program | 0.64 | 0.85 |

**On the built-in store, ten times the keys took about two and a half times as long, which misses the goal of two.** A plain restart does the same. With the default cache, the tables had under 5 MiB even for
3 million keys: all were still in the log, and were applied again. A profile of that had no function over 9%. With the small cache, a node had 415 MiB of log, and took 0.4 to 0.8 s to open it.
Both are bounded by the cache's size and not by the keys, but 3 million keys do not reach the default's bound. Checkpointing sooner cannot help a folder that is already written.

No table was rewritten. Of 766 and 799 MiB, the files that had gone by then held 0 and 34 MiB, which we take for an ordinary merge. On PostgreSQL every table and index kept its file.

- The old `verify` kept every promise across the step, on both stores and at both sizes, and every key was exported afterwards.
- `cab0d3a5` then refused each folder and the database. No file's bytes or time changed, markers included, and neither did a `pg_dump`.
- Its SDKs' own tests passed against the new program: 60 in TypeScript, 95 in Python, and Go's.
- Its `deploy`, `deployments`, `run`, `get`, `keys`, `status`, `failures`, `dead-letters`, `export`, `backup`, `id-window` and `tokens` worked.
  Its `import` and `restore` refuse, since [batches are now confirmed](confirmed-batches.md), and so does `stores`, which speaks the nodes' own protocol.
- **The new `cluster up` started the old program**, in silence, since `cluster.json` named it. It now runs its own, if no node is running. It must not while
  some are: a new node would change its folder for good, and then be turned away by the others.

## On a quiet machine

`bench rolling-upgrade --tls --scale 0.05 --rate 50000 --seconds 40`, three runs on 32 cores, at `ef6bdbaf`. No request failed, and the books balanced. **The goal of 100 ms is missed.**

| The worst second's p99, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before the upgrade | 8.6 | 8.0 | 7.2 |
| Restarting the store nodes | 387 | 340 | 195 |
| Restarting the workers | 293 | 113 | 198 |
| Finalizing | 26 | 28 | 34 |

Most workers' restarts cost 25 to 50 ms, and the fourth or fifth always cost more. The first store node's cost most. Neither has been traced. Ideas that are untried:
a store node is ready only once it leads its share again with a warm cache, and a stopping worker closes its port to peers first.

## A worker that is leaving

At 100,000 a second, the workers' restarts had a worst second of 71 to 537 ms, and the store's 37 to 124. Two causes were found by reading, and each is shown by [a script](../crates/engine/src/scripts/restarts.rs).

- **Clients were advised to go back to it.** The others learn of a hot key's next home only at its next review, up to 500 ms later. Until then each answer named the old one, which refuses clients.
  A learned route also overrides where a retry goes. So a request could be refused time after time, with a pause that doubles.
- **A city's promos were sent elsewhere than its fees**, by their hashes. The city's new home then borrowed each for every few rides, and those rides waited for a recovery when the lender stopped. They now go with the key that leads them.
