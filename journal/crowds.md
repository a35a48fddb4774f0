# A crowd at a new leader, and a thin worker's turns

Three findings of [the first whole run](whole-target.md#what-is-still-wrong). Unless it says otherwise, each figure is from three runs on an idle 32-core machine, secured, alternately with `09bb36ff`.

## The grace period took seconds

It took 0.7 to 2 s where no worker had died. The resends are a few megabytes in all, and we found two other causes by reading:

- **Handshakes.** Each worker dialled the winner twice for each group: to resend, and for its write-backs. That is 600 mutual TLS handshakes on the one thread that accepts. The votes and appends of the node's other elections queued behind them.
- **Retries.** A refused claim was sent again every 16 ms, in a packet of its own. With eight calls open at each of 300 workers, that is up to 150,000 a second at one node. A leader that was handing over got the same.

| Considered | Why not |
|---|---|
| Resending on the link for claims | It needs a new cluster version, and leaves the other 300 handshakes in front of any recovery |
| A call for requests that waits at each follower until it is elected | Its greeting names the last entry that the worker has witnessed, which would be old by then. That check keeps a leader that has lost writes from granting. |
| Resuming TLS sessions | A resumed session shows no certificate to judge, and TCP's round trip stays |

So a node now keeps a connection open after saying its boot id, and takes another greeting on it. An older node hangs up, as it always did, so no format changed.
A crowd's retries back off to 64 ms or more, on a shared timer, and the leader says when it grants.

`bench killed-leader --tls --workers 240 --stores 6 --rate 12000`, with 12 record groups. We did not measure the two changes apart, and the next section's was in too.

| | Grace period, ms | Worst second's p99, ms | Commits in that second, of 12,000 |
|---|---|---|---|
| Before | 365 to 1,376 | 954, 1,352, 2,900 | 8,769, 6,898, 6,387 |
| After | 125 to 283 | 524, 455, 477 | 11,692, 12,122, 11,948 |

The old grace periods were read by a timer of 100 ms, so each is up to that much too long.

**A group could stay slow after its grace period.** On 300 workers, one left some of their calls unanswered for over a second, now and then, for 16 s. Our suspect is from reading alone. A grant whose reply was lost is claimed
again through the log, and after a handover every worker registers that way. Each such claim woke another thread and read its keys from the table one by one, while no entry was applied.
They are now answered from the cache, which the claim from memory has just filled, and retirements need no other thread. We have not measured it on tables larger than memory.

**Workers that die with the leader** must still be expired and recovered. With 24 workers, a silent zone left grace periods of 349 and 411 ms, in one run on a busy machine.
On 300, a cut that took some time to complete left 3.1 to 3.9 s before these changes. About a hundred workers were fenced and began new tenures as it closed. If those were the lost zone's, they were first in line for a third of the recoveries, and the next waits 0.3, 0.9 or 2.1 s. That is not mended.

## A thin worker's CPU

12 workers of one thread at 1,333 settles a second each, on 30 record groups. The profile is flat, and three quarters of it is outside the kernel. No function of ours has 2.5%.
The engine and the runs take about 40%, clients' connections 17, the link for claims 9 and the other connections to the store 8. We take it that each turn finds the core's caches cold: a turn had under three settles in it.

A settle waits for four beats: the worker's before its claims, the gateway's, the worker's before its append, and at times the journal leader's. Turns were not in step with those. A beat came while the thread slept,
and a job whose keys were read in the beat's own turn missed that beat by the length of its run. Now there is one turn, on the beat, and its calls wait for its runs.

| Beat, ms | | Workers' µs | Wake-ups a settle | Gather, ms | Commit, ms | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| 3 | Before | 141 to 151 | 0.87 | 8.8 | 10.3 | 20.6 | 36 to 37 |
| 3 | After | 124 to 134 | 0.63 | 9.2 | 9.5 | 20.6 to 21.0 | 38 to 39 |
| 6 | Before | 107 to 112 | 0.59 | 12.3 | 14.0 | 27.5 to 29.7 | 49 to 53 |
| 6 | After | 93 to 105 | 0.41 | 12.8 | 12.0 | 28.4 to 28.7 | 54 to 55 |

Zones were 4 ms apart. **It saves a tenth, and no time**: requests and answers wait longer for a turn. In one run on a busy machine, keeping three turns and only putting them in step gave 1.5 ms and no CPU.
Also on that machine, `hot-promo` on eight thin workers took 18% less of their CPU and 3 ms longer. Workers with 18,000 a second each saved only 2 µs, so from 4,000 they keep the short turns.
The goal of 120 µs for workers and store together is far off for workers this thin.

The store's core at 500 settles a second is [another matter](store-tail.md): each settle is then a log entry of its own. It is unchanged.

## Redirected requests

A record names a key's last taker until the release is written back, which is about 275 ms later. Whoever claims the key meanwhile asks that worker, is told that it is free, and claims again.
By arithmetic, that catches 5.5% of 2 million drivers at 400,000 settles a second, and 9.6% at 700,000. In one second of each run, requests that moved no lease were 5.4 and 8.5% of settles.

So they are the price of rare write-backs, and grow with the square of the rate. At 400,000 there are 21,000 a second, beside 18,000 write-backs, and each is one exchange of packets. Halving either would double the other, so the delay stays.
Here, in one run each, a delay of 125 ms in place of 500 took such requests only from 239 a second to 195, and added 10 µs in workers and 13 in the store. With 12 workers, few drivers are used at two, so that does not test the arithmetic.
