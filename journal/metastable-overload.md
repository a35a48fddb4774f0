# Overload that outlasts its cause

## The problem

At twice their peak, 300 workers kept 58% of it, and still [had a standing queue](hundreds-of-workers.md#overload-leaves-a-standing-queue) 20 s later. One machine that fell behind near its peak
[did not catch up](network-thread.md#what-is-still-wrong).

We reproduced both in virtual time, in a throwaway program: real engines, rides, and a store and network that take a fixed time for each call, key and message.
With 100 workers and a peak near 13,000 a second, 30,000 took goodput to **zero** in 4 s. It stayed there at 7,500. There were five loops.

## 1. The window did not close

A job left the window after 20 ms of gathering. The window narrowed only on jobs that finished, never below 128, and did not count the wait for the journal.
So a full store was sent everything, and every job timed out with its keys claimed.

The window, since replaced by [room](room.md), is now what the worker committed in the last 250 ms, plus its share of 2,048. That is FAST TCP with a fixed target. It closes
by itself when nothing commits. A slow job leaves it only once that is far slower than the rest.

A measured baseline, as in Vegas, was ruled out on paper: under shared congestion it creeps up. The target is not lower because 300 healthy workers on a slow network
take 50 to 130 ms. **It costs waits**: through a full link, the longest in our script was 230 ms with the old target of 125, and is 380 now. The script bounds both. (It has since been [lowered to 175](bugs/t09-congestion-bound-was-loosened.md).)

## 2. Pings fed the congestion

With the window closed, goodput still sank by the second. Once answers took over 100 ms, every worker pinged at its limit of 100 a second. Each ping made six messages, and late
pongs started false detours. Pings now wait four times as long as keys are taking to come.

| 100 workers, for 6 to 8 s | Goodput, offered 30,000 | Offered 75,000 | Relayed a second | Normal after |
|---|---|---|---|---|
| Before | 6,579, falling to 0 | | 18,000 | Not within 5 s |
| The window | 11,681 | 9,168 | 20,000 to 27,000 | 3 s, and not within 5 |
| And slower pings | 15,220 | 14,087 | About 1,000 | 2 and 3 s |

A longer timeout for lease requests changed nothing.

## 3. Limits came and went

A flow's limit was lifted after 100 ms in which it was not reached. The next burst was parsed, admitted, and dropped 200 ms later. On 8 cores, 100,000 requests a second
got past the limits for 40,000 commits, and open jobs swung between 1,000 and 46,000. A limit now falls only while its queue stands, and doubles its way back.
Probing by a quarter overshot, since delay shows only when jobs end. The step is now at most half of the target's worth.

## 4. Retries

Backoff bounds one request's retries, and not their sum. The clients and the generator now have [a budget](../crates/client/src/budget.rs): retries after `overloaded` that fail
again may be a tenth of the outcomes. A request with no token waits on, and counts as infinitely late if it never gets one.

The bucket first held 100 tokens at most. But a failover at 100,000 a second turns away tens of thousands, which then backed off for want of a token. After a leader and a worker were killed,
waits were normal in 3.2, 1.1 and 2.6 s, where the program with no budget took 1.2 and 1.0. So a client now saves tokens for about 10 s, as Finagle's do. That gave 2.5, 1.0 and 1.0 s, all on a busy host.
The figures for overload below are from before that change.

On 32 cores with a peak of 190,570, for 12 s, once each. The middle row has the first three changes.

| | At twice the peak | At five times | Resent, at five times | Normal after |
|---|---|---|---|---|
| Before | 103% | 65% | 9.1 million | 3 and 4 s |
| Clients with no budget | 101% | 75% | 9.1 million | 3 and 4 s |
| With it | 102% | 82% | 0.2 million | 2 and 4 s |

Workers still pace their refusals, for clients that have no budget.

## 5. Busy workers could not swap keys

One cold start in four, at 95% of the peak, stayed at 170,000 a second with waits of seconds. Only 76% of its work was local, where 98% is usual. Hot keys were at the wrong workers, which made
those busy, and a busy worker took no hot keys. In virtual time, rerouting every city at 83% load left p99 infinite for good, with both seeds.

A key now goes to where its work enters if that worker has room, **or has less to do than the holder**. With both seeds p99 was back at 12 ms within 5 s. Three real cold starts at 92% then kept up,
which is too few to show that it is cured.

## What is left

- **A small flooded key slows its holder's other work**: p99 14 to 21 ms. Half the window gave 10.2 ms and 83% of the key's peak, in one run. But a flow's rate is its window over the round trip,
  so that would halve a hot key on a slow network. A delay target of 5 ms, no pacing of refusals, and offloading sooner each left 16 to 18.
- **One record group that applies write-backs slowly stops whole workers**, once their journals reach their bound. On 100 real workers that lasted 19 s after an overload. The window does not see it coming.
- Keeping the window open through a stall gained little in virtual time, and was left out.
