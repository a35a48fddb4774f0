# The last third, and what the host does to it

One machine held [140,000 settles a second](network-thread.md), against a goal of 200,000. This is the workers' side of closing that gap, and
[the store's](store-cpu.md) mattered more. [The results](runs-one-machine.md) have the runs that follow the rules. Those here are single runs of 4 to 30 s
on a 32-core AMD virtual machine, with books unread. CPU is µs a settle.

## The host is the largest term

One program at 170,000 a second gave a median wait of 11.9 ms, and 4.8 ms a minute later. A settle's JavaScript took 10 µs when the host was quiet, 15 on most runs, and 22 on another
machine of the same name. Once the host took half of our CPU for 40 s. A line that another core wrote takes 220 ns to arrive, and which cores are near each other changes from run to run.

So **two runs cannot tell settings apart**, and some of what earlier entries say of single runs was probably this. We now compare within one run: every node switches setting each half second,
by the clock, and a throwaway trace stamps each request at seven points. Each setting then sees the same host. These are p99 waits inside the worker, in ms.

| At 200,000 a second | p99 | | At 300,000 on counters, 10 million accounts | p99 |
|---|---|---|---|---|
| As it is | 9.9 | | As it is: five cores for two workers | 8.5 |
| Twice as many appends in flight | 10.3 | | Three cores for each | 8.5 |
| Turns 100 µs apart, not 200 | 14.6 | | The same, and the store may use the third | 8.3 |
| Smaller parts for the executors | 10.9 | | Short time slices for the threads on the path | 8.8 |
| Half as many claims | 9.9 | | Network and engine on cores of their own, executors anywhere | 7.2 |

Only the last gained anything, and at 220,000 on plain keys it did not (8.9 against 8.7). None was kept.

## Fewer threads did not help

If passing a request between cores is dear, one thread should be cheaper. It was not.

| Threads of a worker | Workers | Offered | Workers' CPU | p50 ms | p99 ms |
|---|---|---|---|---|---|
| **Network, engine, executors** | 6 | 180,000 | 56 | 5.9 | 15.6 |
| Network, and an engine that runs workflows | 8 | 180,000 | 62 | 3.8 | 126 |
| One, on counters | 16 | 150,000 | 76 | 3.1 | 7.5 |
| One | 16 | 150,000 | 79 | 3.5 | 1,933 |

The median falls, but the busiest city no longer fits on its thread. And more workers make more calls, each with less in it: the store's claims went from 14 µs to 25.
The prototype's one thread takes 34 to 45 µs on this machine. We did not find a way to that without writing the engine again.

## What was kept

Allocation was a fifth of the network thread, nearly all in one load: mimalloc's next free block, which another core had freed. So we tried jemalloc, which keeps its lists
elsewhere. It saved under 1 µs, since the miss only moved to the first write. Allocating and missing less did help.

- A workflow's keys are built in place, with no string in between, and a fingerprint needs no allocation.
- The cache keeps its free places in a list of their own, so that it can prefetch them. Claims' replies, dispatch and check-in prefetch their entries too.

Together that took the workers from 54.8 µs to 51.0 and 52.2. We had doubted [the engine's prefetching](network-thread.md#the-engines-thread-was-the-limit), so we switched it on and off within one run:
**15.8 µs with it, and 17.6 without**, while the network thread, which has none, took 21.8 and 21.2. It stays.

Over plain HTTP, an eighth of the intake thread went on asking the kernel for its CPU time, twice for each poll. [Short work](../crates/worker/src/clock.rs) is now timed by the ordinary clock.

## Merges came together

The first full minute at 200,000 held a p99 of 6 or 7 ms for most of its seconds, and collapsed in the last ten. A node's tables grow at one pace, so all nine reached 16 runs at once, and the store went
from 8 cores to 14. The host was taking some too. At 300,000 on a quiet host, p99 went from 12 ms to 50 or 100 in the same way.

Putting the merges' threads in the idle class did nothing: 17.4 ms against 18.3, within one run. So now a node [does one lesser merge at a time](../crates/store-node/src/table/compaction.rs),
unless one has waited 20 s. The store then peaks at 11 cores, and a second's p99 at about 12 ms. This spreads the work and does not lessen it, so **a minute's run holds less of it than before**.
Over ten minutes on large tables, merges took [35 µs a settle](store-memory.md#ten-minutes-on-large-tables), where a minute has under 10.

## What is left

A settle on counters takes about 62 µs on a quiet host with 10 million accounts, and 71 on a busier one with 42 million. Past about 21 busy cores, waits rise steeply, so 300,000 a second is at the edge.
The profile is flat. A quarter of a worker is the kernel, sending and waking, and a quarter is JavaScript.

With a fifth of rides on one plain promo, each of those needs two hot keys, so fee accounts are lent to the promo's holder and back 12,000 times a second. Each loan waits for two appends.
A grant that left before its handoff was durable would remove those waits, but then one journal's commit would depend on another's, and recovery would have to follow such chains. We did not try it.
