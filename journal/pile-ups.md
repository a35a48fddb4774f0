# Hot keys that pile up on one worker

On 300 thin workers at 400,000 a second, `storm-wake` left 15% unanswered while the median worker was idle. In `steady`, one worker could be sent all of the largest city for 20 s.

## The traffic

The 177 smallest cities hold 5% of the accounts, and take the top ranks. So the largest has 57,000 rides a second among 680 drivers and 2,700 frequent riders.
A driver is used 84 times a second and such a rider 20, while a handoff takes 30 ms. That is too much for one thin worker, and too dense to spread by moving keys. The traffic was left as it is.

We first took the many splits for values that were merged again. None was merged: they were drivers, split for their borrowers.

## The model

Real engines and the store's state machines ran in simulated time, with Kestrel's traffic, learned routes and retries. A run cost 30 µs, a message 7 at each end, and a commit took about 20 ms.
Rates, thresholds and accounts were divided by 20 or 25, and costs multiplied. Each figure is one seed.

| Found | Done |
|---|---|
| Only a split value's home retracted clients' routes. Once the key had moved, its last home had an escrow, forwarded nothing for its sake, and kept the whole city. | A worker with a crowded portion retracts too |
| Old routes made circles, as did a grant that waited for its commit. Four hops later the job escalated. Allowing 100 detours made six times the forwards, which is how it showed. | A route that points back at the sender, or past a third hop, is dropped |
| One escalated job at each end gave a key to the older tenure for good. A busy key always has one, so the oldest workers collected whole cities. | It takes most of the key's jobs. A job with a split key escalates after eight detours. |

| 120 workers | Before | After |
|---|---|---|
| `steady` from cold | p99 8.7 s after 27 s, and rising | p99 104 ms after 12 s |
| `storm-wake`, in the last 4 s of its shift | 83% done, and a p99 of 3.6 s outside the top three cities | 88%, and 0.5 s |
| The 4 s after that | Not measured | 78%, and 2.1 s |

**So the storm is not mended.** These were tried too, mostly together, and none did over 87% once the shift had ended:

- Splitting a driver that is often given away, giving every sender an escrow of it, and letting it weigh nothing.
- Weighing keys by rate alone. It did 85%, and halved the other cities' p99, but other shapes of work were not tried.
- No advice for work with a split value.
- Shedding whenever work is refused, and shedding coupled keys.
- Splitting only from 10,000 a second, which did the 87%, with a third of the handoffs. A dense city is cheapest whole, for as long as it fits.

In `steady`, not counting a split value's handoffs as coupling shed its promos 3 s sooner. It was left out, for want of a measurement on real workers.

Six real workers on shared cores were not hurt. These are single runs, before and after:

| | Workers' µs | The store's, which did not change | Lease moves a second |
|---|---|---|---|
| `steady` at 40,000 | 98, 105 | 110, 117 | 776, 771 |
| `hot-promo` at 30,000 | 134, 131 | 137, 132 | 1,403, 1,442 |
| `steady --cities 1` at 40,000 | 114, 112 | 106, 106 | 1,949, 1,561 |
