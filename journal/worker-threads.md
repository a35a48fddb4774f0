# Where a settle's time goes in a worker

## The problem

A worker cost 92 µs a settle when saturated and 344 at light load, and p50 was over 4 ms even with
the store's files in memory. We suspected the hops between a worker's threads, and stalls of the engine's.

All figures are from an 8-core AMD virtual machine, with the generator and one store node on it, whose
files were in memory. Its host was busy: one program's p50 went from 2 to 9 ms between runs. So CPU is
compared *side by side*, each variant on a cluster of its own at the same moment. Compare only within a row.

## The trace

Throwaway timers in two workers, p50 in µs, from one 2 s window of one worker:

| Step | 1,000 a second | 30,000 | 50,000 |
|---|---|---|---|
| From being read to the engine, with `keys` | 52 | 109 | 254 |
| One claim | 255 | 416 | 1,117 |
| One part, on an executor | 39 | 67 | 138 |
| One append | 172 | 232 | 408 |
| From being read to the answer | 635 | 1,458 | 4,250 |
| The whole run, as the client saw it | 950 | 2,000 | not kept |

**The guess about hops was wrong.** All that a worker does itself comes to 0.2 ms at light load. A settle
waits for the slowest of several claims, and first for a place in their lanes, so the wait grows in the
[record groups](new-keys.md).

**The engine's own work seldom stalls it.** Polling, write-back included, took 0.13 ms at p99 at 30,000 a
second, and 0.5 at 50,000. But most windows had a few stalls of 5 to 6 ms, in any step. We think that is the
first touch of a huge page, which the host must back 512 small ones for. So the allocator no longer asks for them:

| p99 ms, side by side | With huge pages | Without |
|---|---|---|
| 20,000 a second, with only this changed | 97.3, 17.4, 50.7 | 44.3, 15.9, 8.7 |
| 15,000 a second, beside smaller changes | 18.9, 9.2, 8.3 | 17.3, 6.4, 5.8 |

CPU did not change. That was on 421,000 accounts, and a cache of many gigabytes may miss them more.
Where the system gives huge pages unasked, set `MIMALLOC_ALLOW_THP=0`.

## Fewer wake-ups

Hops cost little delay, but much CPU. In µs a settle, for one worker:

| Change | A second | Without | With | Kept |
|---|---|---|---|---|
| Only one executor | 15,000 | 83.0, 78.8 | 70.6, 70.0 | No |
| Wake a second only for 1 ms of work, or if the first is slow; the last to sleep first | 20,000 | 70.5, 70.9, 70.2 | 67.5, 66.4, 68.1 | **Yes** |
| Of that, the last to sleep first | 20,000 | 66.9, 66.3 | 65.0, 65.8 | **Yes** |
| Pause reading while busy | 20,000 | 67.1, 67.3, 67.6 | 64.4, 64.9, 64.9 | **Yes** |
| Run workflows on the engine's thread | 15,000 | 76.7, 82.7 | 59.0, 61.8 | No |
| | 2,000 | 268, 275 | 237, 244 | |
| Write answers from the engine's thread | 15,000 | 82.0, 79.8 | 77.0, 75.2 | No |
| | 2,000 | 268, 275 | 242, 245 | |
| Wake the engine once for many HTTP requests, and recycle `Activity` boxes | 10,000 | 119, 124, 122 | 117, 123, 121 | No |
| Write back every 10 ms, not 50 | 20,000 | 64.5, 63.4, 62.8 | 63.8, 63.8, 62.3 | No |
| One append and one claim in flight, not two | 20,000 | 63.9, 65.0, 64.1 | 64.0, 64.2, 63.2 | No |

The losers were in throwaway builds. The one for HTTP also had the faster prelude and no huge pages, and its engine thread took 44 µs either way.

**Moving work to the engine's thread saves the most, and we did not do it.** That thread is a hot key's
ceiling, so the saving would have to stop at the loads where it matters. At 2,000 a second, both moves
together took only 0.05 to 0.10 ms off a p50 of 1.4 to 1.7. And a runaway would need a second, shorter limit.

**The pause, which lasted up to `20c8640`, followed how busy the engine's thread is.** The row above is a first
version, which followed the number of requests inside. By our arithmetic that could slow a closed loop of 64
clients by a third on an idle worker. Answers wait out the pause too, so it adds up to 1 ms each way. Making the engine's
own loop sleep instead saved CPU in three runs of four, but lengthened p99 in three.

## The result

The morning's program against this one, which has other changes too. Two workers, run alternately:

| | p50 ms | p99 ms | Workers, µs a settle | Of that, the engine's thread |
|---|---|---|---|---|
| 45,000 a second, before | 8.3, 7.1, 6.2 | 29.2, 22.8, 16.0 | 64.3, 64.2, 66.7 | 24.9, 25.0, 26.2 |
| After | 8.2, 4.4, 4.3 | 24.8, 10.8, 10.3 | 57.4, 58.1, 57.8 | 25.9, 27.2, 26.9 |
| 25,000 over HTTP, before | 11.8, 9.3, 20.1 | 102, 55.6, 163 | 107, 109, 108 | 35.4, 37.2, 35.3 |
| After | 3.8, 5.3, 5.8 | 9.2, 15.8, 31.6 | 99.6, 102, 102 | 40.3, 39.9, 39.2 |

**The engine's thread got no cheaper**, and the aim of 50 µs is missed. A third of that thread is in the kernel,
sending and waking. The rest is flat: the dearest function, `Cache::find`, takes 1.3 µs.

Offered 50,000 a second over HTTP, these 8 cores committed 47,722, with p99 at 520 ms. On 32 cores that were
full of builds, the generator fell behind and opened some 16,000 connections, and the run collapsed, before and after.
A quiet machine of that size was not tried.
