# Learned routes: skipping the hop

## The problem

Work goes to its hottest key. A request that enters anywhere else is forwarded, which costs a round trip, and an encoding and a decoding at each end. When clients pick workers at random, that is nearly every request.

The client cannot route by key, as a sharded database's would. A workflow's keys come from `keys()`, which is the user's TypeScript, and where each one lives changes with the traffic.

## The options

Only the last was built, so the others lost on argument and not on figures.

| Way | Why not |
|---|---|
| Run `keys()` in the client | Every SDK would need a JavaScript engine, and to follow each deploy. |
| The caller passes a routing key | It works, but each caller must know which key is the hot one, and that is what the engine is there to learn. |
| Redirect, instead of forwarding | A miss costs a client's round trip in place of a worker's, and plain HTTP callers would have to follow it. |
| Send clients the table of hot keys | It is large, changes all the time, and is no use without the keys. |
| Remember the worker for each workflow | All rides are one workflow. |
| **Advice about a value in the arguments** | |

A hot key is nearly always named after something in the arguments: `fees:oslo` after `"city":"oslo"`. So a worker that has forwarded a request looks for the longest string or number in its arguments that appears in the hot key's name. With the answer it sends the workflow, the member and the value, the address of the key's home, and the key's pull.

The client scans each request's arguments for values that it knows, and follows the strongest. So a ride on a global promo goes to the promo, and other rides to their cities, just as the workers would have sent them. Neither side parses the JSON, and only its first kilobyte is searched.

## Why it is safe, and bounded

Advice only chooses the entry worker, and any worker takes any request. Wrong advice costs the hop that it was meant to save, and the answer brings better. A route is dropped after 20 s, in case its key has cooled, and when its worker fails a request. The table has at most 65,536 routes. Advice to go to a worker that the client was not given is ignored.

## What we got wrong

**Routes can hide the traffic that placement learns from.** Once clients follow a key, all its work seems to enter at its home. For a plain key we thought that harmless, since an overloaded home still sheds it. [It was not](#the-funnel). And a [counter](counters.md) is split only when its work enters at several workers, so advice would have kept it whole on one thread. A key that workflows `add` to or `take` from now gives no advice. We found this by reading, and have a script for it but no measurement.

## Figures

Four workers on a quiet 32-core machine, offered 140,000 a second, which is beyond what they can do. Two runs each, from [the journal on placement](placement.md#saturation-and-overload):

| | Commits a second | Against `steady`, % |
|---|---|---|
| `scattered` | 78,108, 83,322 | 71, 72 |
| `scattered --learn-routes` | 86,820, 96,542 | 79, 84 |

## The funnel

From a cold start, `hot-promo` gave each city's fees to the global promo's holder while they were cold. One forward then taught the city's clients that route, so affinity never saw where the rides came from.
A key that a hotter one leads at its home now [gives no advice](../crates/engine/src/placement/strays.rs), unless it was shed there or its work is scattered. Nor does one that is about to move for affinity.
It uses the flag that counters already had in their weight, so no format changed.

| Way | Why not |
|---|---|
| The entry worker withholds advice until it has forwarded for a while | A repeated request, entering elsewhere, teaches the same client. Not built. |
| No advice if most of a key's work comes from one other worker | At the first forward nothing shows that yet. Not built. |
| No advice for any newly hot key | Built. It delayed every lone hot key's routes, and the habits of workflows that find their keys by running, which failed a script. |
| **No advice for a key that follows a hotter one** | |

Six workers on 32 shared cores, at `--scale 0.005`, one run each, counted from the cold start to the end, 10 to 16 s later. An even share is 17%, and about 31% for the promo's holder, which must run every hot ride.

| Load | Runs at the busiest worker, before | After | Forwards, before | After | Keys shed, before | After |
|---|---|---|---|---|---|---|
| `hot-promo`, 4,000 + 700 | 74% | 35% | 199 | 2,615 | 0 | 0 |
| `hot-promo`, 10,000 + 2,000 | 45% | 36% | 1,335 | 7,362 | 119 | 0 |
| `hot-promo`, 30,000 + 5,000 | 41% | 27% | 13,038 | 24,119 | 1,253 | 195 |
| `steady`, 10,000 | 17% | 17% | 360 | 383 | 0 | 0 |
| `scattered`, 10,000 | 32% | 26% | 171 | 211 | 0 | 0 |
| `storm-reroute`, 10,000 | 17% | 17% | 857 | 872 | 0 | 0 |
| `storm-wake`, 10,000 | 17% | 17% | 797 | 1,581 | 0 | 0 |

At the two higher rates shedding had already undone part of the funnel. None of these runs collapsed, so they do not show that a collapse is prevented. At 30,000 the p99 was 17 ms before and 29 after, at a load of 35.

Affinity needs twice as many uses from one worker as enter at the holder. So a key stays with the promo if a third of its work uses that, or if the rest enters at several workers. Its other work is then forwarded, unless it is scattered.

## What it does not do

- A key that is not named after an argument, such as a constant or a hash of one, gives no advice.
- Cold keys give no advice. Their work runs wherever it enters.
- Plain HTTP carries no advice, so an SDK that has fallen back to it learns nothing.
