# A standstill of a worker's clocks shortened lives, and showed keys late

**Found by** the simulation of clocks.

**How it showed.** A virtual machine was [paused with its clocks](../store-time.md#a-standstill-that-ends-no-tenure), for too short a time to end its tenure. Until the worker's next reading, about a second later, a `ttlMs` or `afterMs` was short by the pause, and a key was shown as much too late.

**Cause.** A reading is counted on by the steady clock, which had stood still too.

**Fix.** A run that meets or sets a deadline within a minute has no effects unless the time has been read since its request came. It lets its keys go, waits for a reading, and runs again (`coordinator/reading_time.rs`). Then any run that uses a deadline is dated anew if its date was already 100 ms old when it reached this worker. That one rule covers a request that was taken here, one that a paused worker forwarded, and a watch.

| Option | Why not |
|---|---|
| Hold the run's append until a reading, and end the tenure if that shows a standstill | Payments with no deadline are behind that append. They would wait for the meta shard, and stop with it. And a leap of the store's clock would end every tenure. |
| Wait for lives of any length | A receipt that is kept for 90 days would double the latency of each payment. |
| Date anew every run that has waited 100 ms | A renewal that waits for its keys would lose them, with nobody reading. |

**Left.** In the second after a pause, a life of over a minute may be short by that pause. If the whole store was paused with the worker, no reading shows that until another worker is heard, so any life may be.

**Cost.** Such a run is made twice, and waits one or two round trips to the meta shard, or for that shard's election. All workers together ask for at most a thousand readings a second.

**Tests.** `scripts/standstills.rs`. The simulation of clocks now excuses a paused worker only until its next reading, unless the whole store was paused with it. The planted bugs are `near-deadline-awaits-no-reading`, `reading-serves-later-requests` and `request-keeps-a-date-from-a-standstill`.
