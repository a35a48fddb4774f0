# A worker on one thread, until it needs more

[Later](network-thread.md), it became the engine that moves, and clients' connections that stay.

## The problem

Besides the engine's logic and JavaScript, a worker should spend about 10 µs on a settle. At 5,000 settles a second one
spent over 200 in all, and switched threads 3.5 times for each. On this virtual machine, waking another core costs the
waker about 9 µs, and code runs two or three times slower just after its core has been idle. So the cost is for each
*wave* of requests and each thread that it visits, and hardly for each request.

[An earlier attempt](worker-threads.md) saw that running workflows on the engine's thread saves the most, and
left it: that thread is a hot key's ceiling, and user code must not hold up a renewal.

The figures are from a 32-core machine with the generator on it, at scales of 0.005 to 0.05. Each is **one run of 3 to
7 s**, and the engine and the store were being rewritten meanwhile, so compare only within a row. CPU is the workers', in
µs a settle.

## Inline, or offloaded

A worker now does everything on the engine's thread while that is enough, and [moves](../crates/worker/src/threads/offload.rs)
clients' connections and workflows to other threads when it is not.

| Load | Machine | Always offloaded: CPU, p50 / p99 ms | Inline |
|---|---|---|---|
| 5,000 a second, one worker | Shared | 215, 2.3 / 12.0 | 144, 2.1 / 9.0 |
| 15,000, eight workers | Quiet | 391, 2.3 / 6.1 | 270, 2.3 / 7.0 |
| 60,000, eight workers | Quiet | 164, 2.9 / 7.9 | 118, 2.7 / 11.4 |
| 15,000, one worker | Shared | 114, 5.1 / 63 | Fell behind, at 7,700 a second |

So inline saves about 30% of the CPU, gains no latency, and has half the ceiling. Hence both.

**Our first rule was wrong.** It offloaded while the process used 85% of a core. But wake-ups expand to fill whatever
threads there are: offloaded, a worker used 0.7 cores at 1,900 a second, 1.1 at 7,500 and 1.4 at 15,000. A worker
that had once offloaded would seldom come back. The rule now counts only the CPU time of the work itself.

**User code on the engine's thread.** One run's limit is 100 ms, a twentieth of the default lease. A part stops after 1 ms,
and a stall of 3 ms offloads for 200 times its length. The price is that the first slow run after a calm delays every
request at that worker, where it used to delay only its own part.

## Spacing the turns

The old *breather* made intake threads sleep, by how busy the engine was. It is gone. The driver now leaves 10 µs between
its turns for each request in flight, up to 300. A lone client waits for nothing, and nor does a worker whose turns are
longer anyway. Eight workers, on a quiet machine:

| A second | Not spaced: CPU, p50 ms | Up to 300 µs | Up to 600 |
|---|---|---|---|
| 60,000, with the old engine | 164, 3.1 | 150, 3.8 | |
| 120,000, with the old engine | 98, 6.0 | 92, 6.9 | 89, 9.7 |
| 60,000 | 165, 3.3 | 135, 3.2 | |
| 60,000, later | 120, 2.9 | 101, 3.1 | |
| 150,000 | 82, 7.4 | 79, 7.8 | |

Part of the gain at 60,000 is that more workers stay inline.

## What did not pay

| Tried | Result |
|---|---|
| A cache of freed blocks for each thread, in front of mimalloc | 79.3 against 78.8. Its free lists are the dearest thing in intake's profile, but the misses seem only to move. |
| Pinning the engine's thread | No gain on a shared machine. It changed cores at only 2 to 6% of its wake-ups. |
| More workers, at 120,000 a second | 14 cost 108 against 92 for eight, and were no faster. The default stays at one for four cores. |
| Fewer, at 150,000 | Six cost 71 against 79, but the busiest was full: p99 182 ms against 30. |
| Serving workflows past axum's router | Not built. It and what it allocates are about a tenth of an intake thread, and the kernel a third. |

## What else went

- The pacing of refusals, since [admission control](overload.md) is now the engine's alone. A client that retries at once is
  no longer slowed by the worker. Our one run without it **missed**: offered five times 12,000 a second, one worker
  committed 58% of that, and had not recovered by the end. The machine was short of cores, so it needs repeating on a quiet one.
- The hand-written histogram, for hdrhistogram and the Prometheus client's.
- The executors' shared queue. Each has its own, so that a hot key's next part can wait behind its last.

## Left open

- Plain HTTP carried 100,000 a second, at 127 µs, but p99 was 28 ms. Intake takes 51 µs of that.
- A thin worker is not cheap enough: 229 µs at 1,900 a second, 97 of them in the kernel. At that rate each settle is a wave of
  its own, with a write to each store node, so only a longer wait would batch them. Idle, each of 60 workers took 1.2% of a core.
- Offloaded, a reply that arrives during a turn is handled only after the next has polled the sockets. By our count that makes
  about ten turns for a settle where seven might do.
