# No locality, the flood, and slow seconds

Three loose ends of [placement](placement.md).

## What it costs to learn that keeping does not pay

With uniform transfers we reached 82 to 93% of the rate of keeping nothing. We guessed that workers were slow to learn.
They were not: they let keys go within moments. **The only cost that we found was the sample.** One key in 64 was kept
regardless, so over 2% of transfers could need a handoff. A lone handoff has nothing to share its messages and wake-ups
with, and its workflow waits for a second append. That came to about 5% of the workers' CPU, which is less than the gap.

An average needs so many fates a second, not so many for each use. So the sample is now at most 32 keys a second for each
role. Three clusters of four workers ran side by side on an 8-core virtual machine, each with 15,000 transfers a second among
200,000 accounts, for 8 s after a warm-up of 22:

| | Lease moves a second | Workers' CPU, µs a transfer | p50, ms |
|---|---|---|---|
| One in 64 | 832, 824, 837 | 94.7, 97.8, 97.4 | 16.1, 16.6, 15.6 |
| **At most 32 a second** | 697, 653, 699 | 94.5, 94.2, 93.9 | 13.1, 13.3, 15.0 |
| Keeping nothing | 464, 458, 454 | 90.5, 93.3, 93.4 | 13.4, 13.9, 13.4 |

What is left does not grow with the rate. It cannot be less than nothing, either: with no locality, the best that a
cache can do is to be as good as none.

**That it now is has not been shown.** One search of each at scale 1, within a p99 of 250 ms, gave 93%:

| | Held for 60 s | Missed | Local, % | Lease moves for 100 transfers | All CPU, µs a transfer |
|---|---|---|---|---|---|
| This design | 33,021 | 36,657 | 98.0 | 4.2 | 186 |
| Keeping nothing | 35,327 | 39,232 | 98.0 | 4.6 | 187 |

The work done is the same, and the two ranges overlap. But five-second probes also favoured keeping nothing, by 53,817 to
45,255, and we do not know why.

One more thing was learned wrongly. The two copies of a repeated request fight over its keys, and each fight counted as a
kept key that was lost. Those come at once and reuses come late, so with no hot key to bring both copies to one worker, a
few retries could teach a worker to keep nothing. A loss now counts only if letting go would have avoided it, which is
after a round of write-back.

## The flood was too mild

It was meant to move 44,800 keys a second among eight workers, and moved 5,800. The budgets had no part in that, since
they hold back only optional moves. Each worker had 28,000 accounts, used every 5 s. So 35,000 leases moved in the shift's
second second, and 5,000 in its fourteenth: every account had moved once, had been let go, and came from the store after that.

That is the right response to such traffic, but it is not the storm that was meant, in which a twentieth of all keys
each move once. Now each worker has a minute's worth of accounts, and goes round them in turn. The warm-up lasts a lap, so
all are held. Then all are dealt to other workers. The report gives the keys that were wanted beside the leases that moved.

In one run at scale 1, among 15,000 rides a second, each of four workers wanted 5,597 keys a second and was handed 3,516. The
rest had been let go before they were wanted. We think that with waits this long, repeated requests again passed for losses.
All were answered and the books balanced, but 8 cores are too few for it: the worst second's p99 was 188 ms before the shift, and 524 after it began.

## Placement does not cause the slow seconds

Six storms on 32 cores had 52 seconds with a p99 over 50 ms. The shifts were half of the time, and had 22 of them. All five
over 100 ms came after their shift had ended. Each figure here is beside the median of the seconds around it:

| p99, ms | Lease moves | Calls to the store | The store's cores |
|---|---|---|---|
| 121 | 495, 439 | 13,613, 21,938 | 8.4, 11.8 |
| 169 | 508, 446 | 10,107, 20,812 | 9.3, 12.5 |
| 602, and 578 in the next | 415, 428 | 8,060, 21,952 | 6.3, 10.6 |
| 136 | 292, 250 | 19,905, 24,004 | 9.6, 11.3 |

Moves stay as they were, while the store answers fewer calls and uses *less* CPU. So it was waiting, for its disk or for the
machine. These runs cannot say which.
