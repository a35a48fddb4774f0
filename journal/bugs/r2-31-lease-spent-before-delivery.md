# Two consumers held one event

**Found by** independent checks of events, and of clients' records.

**How it showed.** A `receive` waited for keys at a paused worker. Its event went to a second consumer some milliseconds after it was delivered.

**Cause.** The lease was dated before the steps that take it.

**Fix.** The worker looks at the clock again before it answers. If over a tenth of the lease has gone, or over 0.1 s, it renews that, and gives only the events that nobody else has taken.
A renewal that was itself slow is followed by one that allows for twice its time. After four, the events are left to come again.

**Cost.** One more step, only for a delivery that was slow.

**Test.** `a_lease_counts_from_its_delivery_however_long_that_took`
