# Overload

Admission used fixed counts. Goodput held under an even overload, but admitted work waited for
seconds, waits were slow to return to normal, and too much work on one key cut that key's goodput
to a third and shut out every other key. [The guide](../docs/operations/overload.md) says how it
behaves now. The lanes below have since given way to [one controller](admission.md), and the figures are theirs.

All figures are from an 8-core virtual machine that ran three workers, three store nodes and the
generator. Its speed drifted by up to a factor of two from minute to minute, so compare only
within a table. The 32-core machine was at a load of 100 to 270, and three runs there did not finish.

## The causes

1. **A count is not a delay.** 8,192 queued jobs are 0.6 s at a worker that does 13,000 a second.
   Jobs that were gathering or forwarded counted only against a bound of 131,072.
2. **One flag for the whole worker.** A flooded key's holder refused everything.
3. **Retries were most of the load.** A client that retries after 10 ms and doubles makes about
   nine attempts in its 2 s. At twice the capacity, that is some 13 attempts for each commit. Once
   refusals came promptly we counted 500,000 a second, for 29,000 commits.
4. **The generator's own backlog.** It could not make that many attempts, and sent 0.3 to 1.2 s late
   at p99. That was part of the slow return, and it also hid the third cause.
5. **Our clients made it worse.** After `overloaded` they paused 5 ms, and moved *all* of their
   requests to the next worker, which their keys then had to follow.
6. **Memory was filling, not leaking.** See below.

We left the generator's eager retries, and how it judges, as they were. Users' clients will be no
kinder.

## Lanes

Each hot key, and the worker as a whole, has a lane that bounds its
jobs in progress. It narrows by a half for each job that ends late, and widens by an eighth for each
that does not. Judging by jobs that *end* is what tells overload from a stall: a stall ends none, and
its backlog drains faster than the lane narrows. The price is that the first two seconds of an
overload still have waits of about a second.

Judging by the oldest job in progress, as CoDel's head of line does, was not built. One job that waits
for a paused worker would close the lane.

"Late" is 30 ms and four of the journal's mean round trips. At twice 45,000 a second, in two rounds:

| Round trips allowed | Goodput | Admitted work: p50, p90 under |
|---|---|---|
| 0 | 23,242; 28,761 | 128, 128; 128, 256 ms |
| **4** | 31,383; 27,257 | 128, 256; 128, 1,024 ms |
| 8 | 30,494; 27,118 | 512, 1,024; 512, 2,048 ms |
| Fixed counts | 32,721; 28,200 | 2,048, 2,048; 2,048, 2,048 ms |

With eight, longer queues made longer round trips, which allowed longer queues. With none, a slow
disk would be taken for overload.

## Refusals

Prompt refusals brought prompt retries. So a worker paces
them: beyond two for each request served, they wait, for up to a second. A `Retry-After` would have
helped only the clients that obey it. In one pair of runs, refusals fell from 500,000 to 120,000 a
second, and the generator's lateness from 88 to 25 ms. Goodput in that pair was the same, 29,300.

An entry worker narrows a key's lane to what the holder accepted. Once a key is full, its requests
are [told by their clue](../crates/engine/src/admission/quotas.rs) and refused before they are parsed. With 70,000
hot rides offered a second, that gave 28,501, 27,753 and 25,541 against 27,992, 24,599 and 18,310.
On a plain increment, whose `keys` is cheap, it made no clear difference.

## One hot key

`hot-promo --rate 2000 --hot-rate 50000`, three alternating runs. The newer program had other changes
too, but still called `keys` for every request.

| | Hot rides a second | Bystanders a second | Their p99 |
|---|---|---|---|
| Before | 13,178; 10,163; 11,087 | 540; 400; 458 | never answered |
| Now | 36,320; 31,215; 28,655 | 1,989; 2,017; 1,994 | 65; 75; 81 ms |

An increment of one key with an id, offered 140,000 times a second across all workers, beside 1,000 a
second on other keys. One run of the old program failed to start.

| | Increments a second | Their admitted attempts' p99 | Bystanders a second, and p99 |
|---|---|---|---|
| Before | 43,202; 45,277 | 1,022; 1,024 ms | 637, 862 ms; 797, 815 ms |
| Now | 94,935; 85,112; 122,234 | 52; 58; 47 ms | all, 46; 49; 44 ms |

## `overload`

Full runs, at twice the 45,000 a second that a short run had just served in full:

| Run | Goodput | Of that rate | Normal again after | Admitted work: p50, p99 under |
|---|---|---|---|---|
| 1 | 52,855 | 117% | 2 s | 64, 256 ms |
| 2 | 40,049 | 89% | 3 s | 128, 1,024 ms |
| 3 | 54,788 | 122% | 3 s | 128, 256 ms |
| Before, and before other speed-ups | 33,938 | 75% | never | 1,024, 2,048 ms |

Two of those seconds are the clients' patience. "Normal" is twice the calm p99, which was 27 to 85 ms here.
In shorter runs while the machine was slow, 45,000 was far above its peak, and two runs of six never
stayed within that.

The highest rate at p99 ≤ 10 ms was only 2,593 a second here, and twice that is no overload. In one run
nothing was refused or resent, yet the return to normal was **missed**, at 14 s: the finding takes
any later second whose p99 is over 14 ms for the overload's doing.

`verify --rate 10000` kept all five promises. Its longest waits were 0.54 s after a killed store
leader, 0.43 s after a killed worker, and 2.16 s after a paused one.

## Memory

With the default caches, all nodes grew from 1.3 to 3.4 GiB in each run above. The largest worker
stayed under 130 MiB. The rest was the store nodes, which were new, and whose caches and buffers were
filling. With caches of 8 MiB at workers and 32 MiB at store nodes, which fill at once, it is flat:

| Overload lasting | Largest worker | Largest store node | All nodes' peak, first and second half |
|---|---|---|---|
| 90 s | 110 to 114 MiB | 602 to 670 MiB | 2,433 and 2,196 MiB |
| 60 s | 122 to 132 MiB | 580 to 623 MiB | 2,271 and 2,063 MiB |
| 30 s, after later changes to the store | 92 to 116 MiB | 315 to 366 MiB | 1,361 and 1,349 MiB |

Most of the 600 MiB was the allocator's. With `MIMALLOC_PURGE_DELAY=0` and no huge pages, the same
program held 205 MiB. Such small caches also halve what the cluster can do, so the half rate that
followed was near its peak, and waits were normal again after 4 to 6 s.

## What we got wrong

- The holder's own clients won every race for a flooded key, and forwards fell to 150 a second. Each
  entry worker now has a share.
- Any one refusal made an entry worker back off, even that of a request with a timeout of 1 ms. In
  `verify` that refused 5 to 10% of requests with no overload at all. Such refusals are now ignored,
  and backing off lapses after 250 ms.
- Over HTTP, the generator's timeout covered its wait for a connection. Behind a long line it hung up on
  every request just after sending it, and goodput fell to 2,000 a second after the overload had ended.
  The two are now timed apart. Waits still count from when a request was due.

## Left open

- The queue in front of an intake thread is not measured. With 3,000 HTTP connections to each worker,
  goodput held at 67,000 to 80,000 a second, but waits were 110 ms at p50 and nothing told the lanes.
- A lane never narrows below 512 jobs, so workflows that take milliseconds still wait for long.
- A flooded key that is not named in the arguments has no clue, so each refusal costs its keys.
- When forwards alone overload a worker, its own clients are refused first.
