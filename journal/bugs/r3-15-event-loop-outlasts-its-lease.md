# An event loop made 100 payouts 200 times

**Found by** an independent trial of the SDKs with a slow provider.

**How it showed.** Two default loops shared 100 payouts, each of 0.5 s, and nothing failed. Both paid nearly all 100, in each of the three SDKs.

**Cause.** A loop took 100 events under one lease of 30 s. It acknowledged nothing until the last, and went on giving out events after the lease had ended.

**Options.**

| Option | Verdict |
|---|---|
| Renew the leases from a timer | A handler that blocks Node's thread, or `asyncio`'s, stops that timer. A consumer that has hung would keep its events for ever. |
| Renew between events | It ends the repeats. But a loop that took 10,000 quick events keeps them all when they turn slow, while other loops are idle. |
| Give the rest back with a lease of 0 | Each return counts as an attempt, so a consumer that gives up at the fifth would drop payouts that nobody had tried. If it is not counted, the next delivery has the same attempt, and a late copy of the call ends that one's lease. |
| **Give the rest back by the delivery's receipt** | Chosen. A loop then never needs to renew. |

**Fix.** A loop asks for about a second's work, under a lease of `leaseMs` and 2 s more. It gives an event out only within 1.5 s of asking, by both the steady and the wall clock, and then
releases the rest. So every event in hand has `leaseMs` left, whatever became of the timers. The 1.5 s grows with the time that the last receive took, or a slow cluster would deliver nothing.
A timer sends acknowledgements every 25 ms. After an event that took longer, or if that timer is late, the loop itself waits up to 100 ms for the acknowledgement, since the next handler may block.

`release` is the step that already gave back undelivered events, and it now takes back the attempt. `lease`, for `retryIn`, is a new step of cluster version 26.
The command line and the Rust client have no such loop: `dead-letters --redo` leases nothing, and runs each letter under an id.

**What is left.** An event that takes longer than `leaseMs` may be repeated, as promised. If its handler also blocks the thread, so may the quick events of the 50 ms before it.

**Tests.** `sdk/typescript/test/slow-work.test.js`, `sdk/python/tests/test_slow_work.py` and `TestLoopsWithSlowWork`. Two scripts in `crates/engine/src/scripts/events.rs` have planted bugs.

**Cost.** Five small receives before a quick loop reaches its full size, which is now 10,000 and not 100. The event in hand at a crash comes again 2 s later than before.
An event's time and `traceparent` add 8 bytes, or 64 with a trace, and one copy of its JSON to a commit that emits. None of that was measured.
