# A worker's data path

With [traces](traces.md) a run is a small part of a settle. The rest cost a worker three times what a skeleton with no fault handling takes, which is 14 µs.
We wanted that figure, and each thread well under 10 µs on the hottest worker. **We missed: 50 µs became 40**, and the hottest engine thread fills at about the same rate as before.

## The result

An idle 32-core AMD virtual machine, with six workers, three store nodes and the generator on it. Secured, 4.2 million accounts, 6 s after 4 s of warm-up. Answers were
checked, and the books were not read. CPU is µs a settle. *Before* is `b160eb71` with a few features more and a prototype of traces. *After* has the real traces. The store is nearly the same in both.

| 200,000 a second, three alternate runs | Network | Engine | Executors | Workers | The store's claims | p50 / p99 ms |
|---|---|---|---|---|---|---|
| Before | 22.9-24.3 | 18.4-19.1 | 7.0-7.4 | **49.7-50.6** | 10.5-11.4 | 8.3-9.4 / 57-309 |
| After | 20.5-20.7 | 17.7-20.0, runs included | 0 | **38.5-41.3** | 9.0-9.1 | 8.4-9.4 / 36-210 |

| One run each | Before | After |
|---|---|---|
| Done of 300,000 offered. The generator's threads were full in both. | 265,000, at 41.7 | 249,000, at 37.1 |
| Done of 400,000 offered | | 220,000, and 228,000 with eight workers |
| Plain HTTP, 100,000 offered. The generator's threads were full in both. | 85,000, at 140, p50 1.1 s | All, at 112, p50 28 ms |
| Plain HTTP, 200,000 offered | | 137,000, at 96, of which intake is 56 |
| One worker, offered 100,000 on one key | | Engine 12.2 and full, intake 6.8, network 6.3 |

## Where it goes

No function has a tenth of a thread. Two things explain the profile, and neither is arithmetic: parsing and hashing a request's arguments took about 1 µs.

- **Memory.** A miss takes 15 ns within 4 MB, and 150 to 220 beyond 8. By our count the engine touched about 130 cache lines for a settle. The samples fall on first
  touches, even of a bucket that was written a millisecond before.
- **Messages.** A write to a socket takes 12 to 25 µs, most of it to wake the reader. A turn makes six: three of claims, an append, answers and peers.
  At 30,000 a second a worker made 0.38 writes, 0.43 reads and 0.25 polls for each settle.

## Each change

Only two were measured alone on the idle machine. The other figures are the samples that went from a profile on a machine full of compilers, where one program varied by half.

| Change | Removes | Its own gain |
|---|---|---|
| Short runs stay on the engine's thread, one part at a time | Two hops, the graph, and a search of the backlog at each poll | The executors' 7 became about 4 there. Scheduling went from 1.2 to 0.2. |
| Turns are spaced by the rate, up to 1 ms | Calls of a few keys | **About 5 in workers, and 2.5 in the store's claims** (45.4 without, one run) |
| A key that is given away is packed at once | 3.3 lines a settle that waited 50 ms for write-back | About 1 went, and 0.8 came back as misses in the index |
| Ids share one small table of the index | Two of nine misses there | Too little to see |
| A write-back is bytes | A clone of 4.6 after-images, and their freeing on another core | About 0.8 |
| An after-image is encoded once | Another clone, and a second encoding of cold values | Up to 1. Not profiled afterwards. |
| Answered requests are freed by the network's thread | Five frees from another core | Too little to see |
| One pass gives the fingerprint and the shape, and clears the numbers | Two of four passes at intake | About 0.5 |
| HTTP skips the router, on threads that nap and steal nothing | Boxed layers, and most wake-ups of intake | Intake and network together went from 101 to 85, with the spacing |

**A long run must not stall the engine**, and its length is known only afterwards. We could have run only traced paths inline, but each failed guard would then be a hop.
Or stopped a run after a millisecond, but the sandbox's timer ticks every ten. Instead the thread lends the whole driver while it runs, and a stand-in takes the turns
if that lasts 2 to 4 ms. Watching costs 0.2 to 0.3 µs a settle.

**A busy connection was taken for a runaway.** One whose groups were each short never yielded, and its long poll sent everything to other threads for most of a second.

**Admission's window widens** with the number of jobs that are gathering, up to sixteen times, since a fixed one [capped a hot key](hottest-worker.md).
With zones 40 ms apart and 20,000 rides a second on one key, a cluster had done 11,800 and refused the rest. It now does all, at a p99 of 147 ms (one run each).
The bound on keys that wait for claims stays fixed, so a slow store cannot widen it far. The simulator and the scripts widen theirs too.

## What failed

| Tried | Result |
|---|---|
| The network's thread sleeps through most of each turn, so that no packet wakes it (`37575499`) | 20.6 against 20.9. It is seldom idle for that long. Removed. |
| Huge pages for a running worker's heap | Engine 18.8 against 15.9 to 19.2, on the busy machine |
| Pinning the two threads | 15.9 and 18.9 against 18.1 and 19.2, likewise |
| One thread for everything, at 40,000 a second | It fell behind, and then cost 46 |
| A claim of only a hash | Not built. Keys in claims are about 0.2 µs of a worker. |

## The roofline, and what is left

With a turn each millisecond at 57,000 a second, a worker's messages need about 4 µs a settle, TLS, LZ4 and the fingerprint 2, and a traced run 2. If the engine's own
logic never missed, we guess 3. That is 11, against 25 for a worker that has the machine to itself, and 40 beside five others.

- **The same engine takes 12 µs alone and 19 in company**, though its batches are larger alone. So part of what is left is the machine's shared cache, and only touching less will help.
- A write-once key still has a line from its claim until its run, a cell, and a lookup in placement. A job is in four tables, and a request is five allocations.
- `keys` and the run each read the arguments again.
- The store's client keeps a whole after-image for each grant, and allocates several times for each call.
- HTTP takes 38 µs a request outside the kernel, spread over hyper, rustls and tokio. Half of the peak needs a loop of our own over many sockets, and a cheaper generator.
- A saturated engine costs more for each settle, since its backlog no longer fits in cache.

## An independent check

All on a machine with a load of 80 to 230, so it says nothing of waits.

| Tried | Showed |
|---|---|
| 33,000 counted requests at three workers, one pinned to a core. 35 passed a limit of CPU, memory or stack. Deploys, and SIGTERM during a run of 500 ms. | No crash, fenced tenure or wrong answer. A `keys` that runs away is a cheap way to give the engine its thread, and so to reach the stand-in. |
| The scripts and the simulator with a window that widens, which only real workers had | One script differed: a window of 2 became 32, and rightly served its whole burst in time. It keeps its fixed window, and a larger burst tries the widest. |
| A secured roll from the program of `b160eb71`, at 500 a second | No request failed, and the books balanced. |
| The same at 5,000 a second | The books balanced, but half went unanswered, from before the first restart. Threads queued for 8 to 20 times as long as they ran. It needs an idle machine. |
| 32 secured calls, with odd paths, methods and tokens, at this program and that of `b160eb71` | The same statuses, headers and bodies |
