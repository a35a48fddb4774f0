# The engine's bookkeeping for a job

The engine's thread for the hottest keys takes 15 to 20 µs for a settle, of which the workflow is 1.4. We wanted 8 µs, and twice the rate of
`bb3b0a76` on hot transfers. **We missed both.** A settle takes a sixth fewer instructions, and that thread about 8% less time.

## A figure that load does not move

The machine had a load of 90 to 250, and no hardware counters. A cluster collapsed there at 30,000 a second, so its profile showed only refusals.
So [an example](../crates/engine/examples/bookkeeping.rs) drives three engines in simulated time, and `callgrind` counts its instructions.
Like a cluster it claims 3.0 to 3.2 keys for a settle, and it took 18 µs for one. Its workflow is Rust, and accounts for about 1,300 of the instructions.

**A settle took 36,500 instructions.** [Earlier entries](data-path.md) said that the thread only waits for memory, so we had expected a third of that.

| Step | Instructions |
|---|--:|
| Committing the part, of which checking in 4.2 written keys is 7,100 | 10,500 |
| Running it | 9,100 |
| Admitting, routing and gathering | 5,800 |
| Polling: choosing a batch, checking out, claiming, closing an entry, forgetting | 4,900 |
| Replies: adopting 3.2 keys, dealing out write-backs, answering | 4,600 |
| Prefetching the requests | 1,000 |

By our sum a cold key costs about 5,000, in some twenty visits, and the job itself 9,000. No function has a tenth.

## Each change

None changes what the engine decides. Each row has those above it. The counts are for 100 simulated milliseconds, in a build that is not incremental.

| Change | A settle | Its own gain | A hot transfer | Its own gain |
|---|--:|--:|--:|--:|
| Before | 36,501 | | 23,863 | |
| A key's space is one load. Comparing keys is out of line, so a table's search is inlined. The index and prefetching use plain loops. | 34,469 | 5.6% | 22,821 | 4.4% |
| A transaction and its `tx` are built where they stay, a key is found by one plain scan, and an outcome is encoded on the stack | 33,065 | 4.1% | 21,490 | 5.8% |
| Each step finds a line once, a line is made in place, a write changes its record once, and an id is not checked for splits | 31,359 | 5.2% | 20,572 | 4.3% |
| A part that stays on the engine's thread is not prefetched, and a count of zero is not decayed | 30,460 | 2.9% | 19,944 | 3.1% |

The example's times are too noisy on that machine to rank these. Side by side, a settle took 15.4, 11.4 and 12.7 µs before, and 10.6, 11.3 and 11.7 after.
A transfer took 7.8, 6.4 and 6.1 before, and 6.2, 6.1 and 6.0 after.

## In a cluster

An idle 32-core AMD virtual machine, secured, with six workers and 2.1 million accounts. Each run is 5 s after 4 s of warm-up, with answers checked and
the books not read. Both programs were incremental builds. The host was busy during the first run of *before*.

| `steady` at 200,000, three alternate runs | Engine, µs a settle | The busiest engine | The busiest network thread | p99 ms |
|---|---|---|---|---|
| Before, `ca208c81` | 20.3, 18.1, 18.5 | 70, 63, 64% | 68, 73, 72% | 32.6, 11.9, 12.5 |
| **After** | **18.1, 17.4, 16.9** | 62, 59, 59% | 73, 73, 73% | 14.2, 13.6, 11.3 |
| After, with answers sent by the network's thread | 18.3, 17.2, 16.6 | 62, 59, 59% | 71, 73, 74% | 18.3, 12.6, 12.6 |

So time fell by half as much as instructions did, and p99 did not move. We take the rest to be misses and the shell, which the example leaves out.
**At this rate the hottest worker's network thread is busier than its engine.**

`bench skewed` is new: transfers among 100,000 accounts, drawn by Zipf's law with exponent 1.5. Each run is 3 s after 3 s of warm-up.

| Done a second | Of 150,000, three runs | Of 200,000 | Of 250,000 | Of 300,000 |
|---|---|---|---|---|
| `bb3b0a76` | 83,000, 123,000, 111,000 | 100,000 | 99,000 | 105,000 |
| After | 100,000, 112,000, 125,000 | 74,000 | 61,000 | 128,000 |
| After, with answers sent by the network's thread | 96,000, 119,000, 144,000 | 83,000 | 82,000 | 120,000 |

Every one of these was overloaded, with a p99 of seconds, and nearly all had one engine full. They show no gain that is sure, and at 200,000 and 250,000 the new
program did worse. The runs that did least also ran the fewest transfers where they entered: 24% against 95% in the best. So forwards matter as much as a job's own cost.

## What failed, or was not built

| Idea | Result |
|---|---|
| The network's thread sends the answers | 0.1 µs, in the tables above. It moves work to the busier thread, so it was not kept. It is `352dba7e`, in the history. |
| Making a cell in place, with `extend` | 100 instructions more than `push` |
| A table for a job in place of four | Not built. Moving a job in and out of them is about 500 instructions. |
| Write-backs dealt out by the network's thread | Not built. It is about 950 instructions, and that thread has no room for them. |
| No line for a write-once key | Not built. Making, indexing, packing and forgetting a line is about 1,300 instructions for each of two keys, or 8%. A second request with that id must still find the first, so some of that would stay. It would also be a second way through claims and replays. |
| Fewer allocations | The engine makes about four for a settle, and all but the outcome's buffer hold a value or a result. That one is gone. |

## What is left

Those ideas together are about an eighth of the instructions, so none leads to 8 µs. A key would have to be visited far fewer times, or a settle have fewer
keys, as it would if an id and its receipt shared a record. Before that, the hottest worker's network thread needs the same treatment.
