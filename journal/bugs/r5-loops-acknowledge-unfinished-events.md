# Event loops acknowledged events that no handler had finished

**Found by** an independent check of the SDKs, which showed the first three rows with no fault. The rest came from reading the other loops.

| How it showed | Cause | Fix |
|---|---|---|
| Python: a supervisor entered the same `events` again after an exception, and the payout that had raised was lost | `for` does not close a generator, so the next `for` resumed it as if the handler had returned | Each `for` gets its own iterator, which acknowledges only what it gave out. |
| Python: an event that was put off was acknowledged, if another thread closed the client | Closing took the pending retry, which was the only record of it | The event in hand remembers that it was put off. |
| Python: of 80 payouts, 7 were made twice after a forked child closed the client | The child released the parent's events, with the parent's receipt | A loop's state names its process. A child sends none of it, and starts afresh if it goes on. |
| Python: `retry_in` in a forked child did nothing, and the parent acknowledged | The same copy | It raises `TypeError`. |
| TypeScript: two `for await` over one `events`, or two `next` at once, acknowledged each other's events | A generator queues calls of `next`, and each looked like a handler's end | Each `for await` is a loop of its own, and an early `next` throws. |
| Java: a handler that was interrupted and returned had its event acknowledged. If it swallowed the interrupt, a cancelled loop went on. | The loop looked for an interrupt only before an event | It looks after the handler too, and at whether its future is cancelled. |

Go needed no change, since only a `nil` from the handler acknowledges.

**Rejected.** Having `__iter__` drop the event in hand and return the same object still lets two tasks acknowledge each other's events. A new loop for each Python `for` would leave the old loop's events leased until it was collected.

**What a loop cannot see.** A direct `next` says that the last event is handled. So a wrapper that calls it early, or that is itself entered again, acknowledges too soon. [The reference](../../docs/reference/events.md#an-sdks-loop) says so.

**Cost.** Python makes one more object and one `getpid` for each event, and TypeScript one more promise. Neither was measured. A Java handler that finishes just as it is interrupted has its event offered again, and so does the last event of a Python `islice`.

**Tests.** `sdk/python/tests/test_acknowledging.py`, `sdk/typescript/test/loops.test.js` and Java's `LoopsTest`.
