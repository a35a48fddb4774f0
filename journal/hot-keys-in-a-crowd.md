# Hot keys in a crowd

**The problem.** On 300 workers at 400,000 settles a second, the holders of hot keys [refused work for minutes](where-the-time-goes.md) after a start or a lost zone. On noisier hosts `638abec9` left 29% unanswered with no fault.

**The question for many machines** was which loop does that. One machine cannot say, since a loan takes 1 ms there and about 150 ms here.
A throwaway build had each worker that refused work log its reasons and its four hottest keys, twice a second. Each figure below is from one run, on hosts that stole 11 to 19% of the workers' CPU, and over 50% of a few machines'.

## Wrong guesses

| Guess | Tried | Result |
|---|---|---|
| A worker that refuses work should count as busy, and so shed and split | `2f299936`, on 30 machines of workers | 31% unanswered, against 29. Nearly every worker refused something, so the few that did not were given everything. |
| The machines are short of CPU for packets | 60 machines of workers | They were 35 to 40% idle, with a round trip of 5 ms, and still refused 80,000 to 130,000 a second. |
| `--split-rate` is too high | 1,500 in that same run | No cure. It had helped once on quieter hosts, and we now take that for luck. |

## The causes

1. **Room fell to nothing.** A group's floor was the cluster's, divided by 300 workers and 60 groups, which rounds to 0. A store node on a starved machine is late however little it is sent, so each worker's room there settled at two keys.
   That was 24,000 refusals a second. The floor is now divided among at most 128 shares, or 16 for the journal. The price is a longer queue at a store that is really full: at most 64 keys more from each worker at each group.
2. **A worker that had forgotten its escrow borrowed the value for ever.** An escrow outlasts a restart, but the worker's memory of it does not, nor a minute of disuse. The value already listed the worker, so no escrow was opened, and it was never told.
   A worker now learns of its escrow from the value itself.
3. **Each loan of a split value stopped its home.** The home alone had no escrow. The top city's fees were lent up to seven times a second, so the top promo, whose home was the same, fell from 4,900 rides a second to 400.
   Each loan also restarted hundreds of jobs, and restarts escalate into more loans. The home now opens an escrow at the first loan, and uses it while the value is away.
4. **A holder that was too slow to serve 5,000 a second never split.** One served 1,400 and refused 25,000, and went on advising clients to come. Refusals now count as demand, and while there are any, demand need only pass the other workers' mean.
5. **A key that moved left its followers behind**, to be lent until they cooled. They now go with it, as they did from a worker that leaves.
6. **Everybody shed to the same few.** After a zone's loss, 4 workers of 200 were not busy, and they were given up to 538 hot keys each. A worker that had stalled also looked idlest.
   A taker now counts as having at least the mean, and a key counts once for each busy worker that may be doing the same.

## What they gained

Causes 1 to 5 were mended together, so no one's gain is known. These are the ten seconds before a zone was killed, from a cold start on 60 machines of workers.
The first row had `--split-rate 1500` and the archive on. The second had neither, and had [other gateways](gateways.md).

| A second | Refused | Loans | Restarts | Mean wait |
|---|---|---|---|---|
| Before | 80,000 to 128,000 | 390 to 1,160 | 17,000 to 24,000 | 190 to 290 ms |
| After | 3,000 to 6,000 | 10 to 200 | 2,100 to 3,500 | 90 to 110 ms |

Neither run recovered from the kill. The second showed cause 6. [Later runs](whole-target-on-noisy-hosts.md), with all six mended, were far worse than the second row, as was that row's own build on their machines.
Each of the first five has a script and a planted bug, and the sixth has unit tests.
