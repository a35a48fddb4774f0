# Finding failures, and redoing them

## The problem

In a trial of a rides application, 1,289 exceptions left no log line and no id. And since an abort is final, a bad deploy used up every id
that met it, with no way to learn which.

## Where the ids are kept

| Option | Why not |
|---|---|
| Make an exception `unknown`, so that the id can run later | A copy that is retried after the fix would commit work that its client had given up on, and the contract says that it aborts. |
| The log, or a ring in memory | It must be limited in rate, and dies with its worker, so it is never the whole list. |
| The request beside its outcome, in the id's record | Nothing new to write, but listing reads every id: 35 billion a day at 400,000 a second. |
| A key for each failure | A claim and a second run for each, and a new way to list and to remove them |
| **A dead-letter topic** | Built. It is one `emit` in the commit that aborts the id, so backups, the backlog gauge and acknowledgements come with it. |

Only the last was built. The log line and `leaseflow failures` are a sample, which rides on the overview that workers already exchange. A commit
pays for neither.

A redo's id and time of first sending come from its letter, so it needs no checkpoint and no lock. What it cannot know is whether a client
has already tried again under a new id. So it asks first, and the runbook says so.

## Numbers

Three workers on a shared machine, with every request throwing:

| | Our store | PostgreSQL |
|---|---|---|
| 100,000 exceptions | 2.2 s, and 15 lines of log | 2.8 s, and 20 |
| Listing their ids | 0.8 s | 0.7 s |
| A redo, killed after 2 s and run again | 7.8 s | 9.7 s |
| A counter that each redo added one to | 100,000 | 100,000 |

## What to know

- A worker's first failure finds no outbox, and so is run twice. A run that passed its CPU limit and then missed was not seen as a runaway, so
  a batch of them would have held an executor. It now counts either way.
- Each workflow's latency took the place of two shared histograms, one of them behind a lock. An answer now records one value, and a
  scrape makes Prometheus's buckets.
- The check that a deploy removes nothing is the worker's, and not the store's. So of two deploys at the same instant, the later may still drop
  what the earlier added. Doing it in the store would have made a refusal one more thing to remember for late repeats.
