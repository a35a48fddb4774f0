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

**Routes can hide the traffic that placement learns from.** Once clients follow a key, all its work seems to enter at its home. For a plain key that is harmless: it has no reason to move, and an overloaded home still sheds it. But a [counter](counters.md) is split only when its work enters at several workers, so advice would have kept it whole on one thread. A key that workflows `add` to or `take` from now gives no advice. We found this by reading, and have a script for it but no measurement.

## Figures

Four workers on a quiet 32-core machine, offered 140,000 a second, which is beyond what they can do. Two runs each, from [the journal on placement](placement.md#saturation-and-overload):

| | Commits a second | Against `steady`, % |
|---|---|---|
| `scattered` | 78,108, 83,322 | 71, 72 |
| `scattered --learn-routes` | 86,820, 96,542 | 79, 84 |

## What it does not do

- A key that is not named after an argument, such as a constant or a hash of one, gives no advice.
- Cold keys give no advice. Their work runs wherever it enters.
- Plain HTTP carries no advice, so an SDK that has fallen back to it learns nothing.
