# What fills one machine

The goal was 400,000 settles a second on 32 cores, secured, within 10 ms, for 50 µs of workers and store together. After [the first attempt](data-path.md) workers took 36 to 40,
and the machine filled at 280,000 with a third of its cores idle. **We missed again.** Workers are 2 to 4% cheaper, and 12% over plain HTTP.

## What is full

**The 32 cores behave as 16 with two threads each.** One loop took 1.01 s alone, 1.30 as one of 16, and 1.73 as one of 32. So the idle third is worth little, and every
figure in µs grows as the machine fills. At 400,000 a second it has 46 µs of an unshared core for each settle, the generator's share included, and with nothing spare.

`679eb3a4` on an idle machine, secured, 4.2 million accounts unless it says otherwise. One run each, of 8 s, with answers checked. CPU is µs a settle.

| Offered | Workers | Done | Workers' CPU | Store's | Generator's | Busiest engine | Busiest network | p50 / p99 ms |
|---|---|---|---|---|---|---|---|---|
| 200,000, with `--slow-ms` | 8 | 200,000 | 49 | 50 | 10 | 70% | 83% | 9 / 58 |
| 200,000 | 16 | 198,000 | 60 | 52 | 14 | 51% | 73% | 14 / 958 |
| 300,000 | 8 | 291,000 | 39 | 38 | 10 | 80% | 58% | 35 / 5,505 |
| 300,000 | 12 | 259,000 | 44 | 36 | 17 | 60% | 41% | 137 / 8,389 |
| 250,000, on 42 million accounts | 8 | 212,000 | 46 | 60 | 15 | 70% | 50% | 203 / 8,651 |

- With eight workers at 300,000, the average engine runs or queues 87% of the time, so it is not only the hottest that is full. With twelve, threads queue about as long as they run.
- At 200,000 the commit is 6.5 ms of a mean of 10.7. Slow requests had waited for claims and appends, and little for their turn.
- A fifth of the network's thread is in one unlock in the kernel, which we take to be the waking of other cores.
- **The engine left the network's thread too late.** The threshold of 0.65 cores left out the network's own work, so near 25,000 a second the one thread was full. It is now 0.45.
- **The generator chose its threads by requests alone**, though a packet costs it as much as five. It now counts both. Once requests are refused it still costs far more, since each has a timer.

## Each change

On a machine with a load of 50 to 85, so they say nothing of waits. Old and new ran at the same moment, with one worker each, and in one run unless a range is given.

| Change | Before | After |
|---|---|---|
| A heap of ready jobs, which were all sorted for each batch. Prefetching at each stage, and past a turn's first 256 requests. No table of tickets. After-images encoded by hand. Strings measured by words. Fewer checks of an old pattern of keys. These were too small to measure apart. | 33.8 at 35,000 a second, and 41.6 at 20,000 | 32.4, and 40.7 |
| The fast path of HTTP, at 10,000 a second: intake outside the kernel | 37 | 26.5 |
| The whole worker in that run | 104 | 91 |

With more prefetching the engine took nearly as long, and the samples moved to the prefetches. Over HTTP the kernel's 20 µs stay, and so do the generator's 33.

**The fast path refuses nothing.** A second server is a second reading of each request, which is how requests are smuggled. So it takes only a short list of headers, and
gives the connection to hyper, for good, at anything else. That includes `traceparent`, and any other call.

## On an idle machine

`679eb3a4` and then `fee8e42e`, in three alternate runs by [the performance page's method](runs-headlines.md#with-tls-and-tokens). Each had its own generator.
Over 70 commits lie between them, [the store's](store-tail.md#on-an-idle-machine) among them, so no row is one change's own gain.

| Load | Done a second | p99 ms | Workers' µs | Store's | Generator's |
|---|---|---|---|---|---|
| `steady` at 100,000 | All | 11.3-12.1, then 7.6-8.2 | 51-53, then **70-71** | 62-66, then 71-74 | 7-8, then 15 |
| At 320,000 | 251,000-278,000, then 269,000-313,000 | 8,651-∞, then 1,122-8,978 | 36-40, then 32-35 | 39-42, then 37-41 | 10-12, then 8-9 |
| `--http` at 100,000 | 98,500 or more | 272-746, then 11.8-15.2 | 112, then 105-106 | 65-66, then 68-70 | 29-30, then 40-41 |
| `mixed` at 100,000 | 17,000, 92,000 and all, then 89,000 and all twice | ∞, 7,930 and 54, then 6,980, 22 and 14 | 55-186, then 71-77 | 58-172, then 63-67 | 10-84, then 19-22 |

- **At 100,000 workers take a third more CPU.** We suspect the lower threshold for the engine's thread, and more senders, which make smaller packets. Neither was isolated.
- The old generator sent HTTP 20 to 27 ms late at p99, and the new one 1 to 2, so part of that gain is the generator's.
- `mixed` can collapse in both, after 5 s of warm-up. Only 15 to 34% of workflows were local, and then 35 to 81%, with 17,000 to 37,000 lease moves a second. The cause was not looked for.

## What failed

| Tried | Result |
|---|---|
| Huge pages for the whole heap, and no purging | Workers 34.3 against 36.8, and the store 40.5 against 37.8. Too little for the [stalls](store-memory.md) that they bring. |
| A stack of freed blocks for each thread (`b46738e7`) | Workers 32.8 against 32.7, and the generator 7.8 against 9.0 |
| Turns spaced by an eighth of a slow append's time (`1bbaa0c2`) | Six workers at 8,000 a second: 166-196 against 170-193, in three runs. The store was no cheaper either. |
| Reno in place of BBR, in case that was pacing our packets | It was not: 35.4 against 32.8 |
| No line for a write-once key | Not built. By the profile an id and a receipt are a sixth of the engine, and rules 7 and 8 need much of that. We estimate 1.5 µs, for a second way through claims, replays and handoffs. |

## What is left

A turn costs a worker about 70 µs, by the first attempt's figures, so fewer and busier workers are cheaper. A request crosses between two cores in about 20 cache lines,
and its claims, entry and write-back in about 30 more. `keys`, the fingerprint and the run still each read the arguments, and to share that might save 1 µs.

## The fast path against the general server

107 requests, usual and malformed, were each sent in five ways (first, pipelined, in slow pieces, half closed, and cut short), with and without TLS, to the programs before and after the fast path.
It made one difference. If a client ends its TCP stream in mid-request without closing TLS, it gets no 400 before the connection is closed. Nothing runs either way.
