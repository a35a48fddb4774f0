# The engine's thread, and whether the graph pays

One thread in each worker does everything but read requests and run them. It is the first to fill, so it bounds a
worker's rate. And the precedence graph had never beaten running each batch serially.

The figures are from an 8-core AMD virtual machine, with one worker, one store node whose files were in memory, and the
generator. It was slow that day: this thread cost 41 µs a settle, where [another](worker-threads.md) had measured 26.
So variants ran *side by side*, each on a cluster of its own, for 8 s at `--scale 0.05`. Compare only within a row.

## The profile

We expected system calls. But a saturated worker makes few, large ones, and the kernel had 4 to 12% of the thread. The
rest is flat. No function has over a tenth, and the samples fall on the first read of something: a cache entry, its
activity, a job, a value that another thread made. **The thread waits for memory.** A settle has five or six keys, and each
is visited when it is gathered, claimed, forecast, ordered, committed, written back and forgotten.

| Change | Offered | Without | With | Kept |
|---|---|---|---|---|
| Reuse activities, keep facts for write-back in an `IndexMap`, and search a blocked queue less often: µs a settle | 16,000 | 37.8, 38.5 | 36.5, 38.0 | No |
| The same: commits a second | 25,000 | 19,091, 20,755, 19,995 | 19,782, 20,497, 20,359 | No |
| **Tend keys before the next event, not at the next poll**, and build a graph only to split a batch: µs a settle | 16,000 | 41.0, 41.0, 42.1 | 41.1, 41.0, 41.6 | **Yes** |
| The same | 26,000 | 42.2, 41.0, 40.7 | 37.3, 37.7, 35.2 | |
| The same: commits a second | 26,000 | 19,916, 20,663, 21,102 | 22,357, 22,542, 24,123 | |

A worker that has fallen behind handles a great many events for each poll, so a stirred key had left the core's cache
before it was tended. Tending it at once gives **9 to 14% more at saturation, and nothing below it**. The first
changes were throwaway builds, and gained too little to tell from chance.

Not built:

- **Encoding the journal and the write-back on another thread.** By the profile that is about a tenth, and it would split
  the one state machine that the simulator checks.
- **Prefetching the index** for a whole group of requests. Lookups are about 7%, and the table has no way to ask for it.

So the way to more is still more workers, which share nothing.

## The graph

A settle takes an executor about 27 µs here, and the engine's thread 45. **One executor is never the limit for so light a
workflow**, which is why nothing showed. With a loop of 5,000 turns added to each settle, it takes about 400 µs. Four
executors against one, alternately, for 6 s at `--scale 0.02`:

| Workflow | Offered | | The graph | Serial |
|---|---|---|---|---|
| Light | 15,000 | p99, ms | 13.3, 7.6, 10.8 | 11.9, 11.7, 8.6 |
| | | The worker's CPU, µs | 94.5, 88.0, 95.1 | 91.9, 93.6, 90.8 |
| Heavy | 4,000 | Commits a second | All | 2,363, 2,534, 2,620 |
| | | p99, ms | 13.0, 10.3, 11.4 | Over 9,000 |

The host took 2 to 8% of the CPU. These were on the throwaway build of the first row above, which also skips needless graphs.
In one more run, of the program as it is, the graph held 8,000 heavy settles a second at a p99 of 15.6 ms. That is three
times what one executor does, although a seventh of all rides credit one account.
