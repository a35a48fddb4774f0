# Collapses that feed themselves

At `fee8e42e`, five of nine secured runs of `steady` at 200,000 stalled for 0.2 to 5 s, and `mixed` often collapsed at 100,000. A throwaway patch had each worker log
its counters, limits and longest waits ten times a second. Unless it says otherwise, a figure is from an idle 32-core machine, secured, at scale 0.1.

**We suspected the debt of write-backs, and were wrong.** No run that showed it had one. And on a quiet host `steady` did not stall: p99 was 10.2 to 12.2 ms in four runs at 200,000, and 13.2 in one at 240,000.

## One flow's quota refused a whole workflow

Intake cannot know a request's keys, so it tells the flow of those with no hot key by their workflow. Few rides are of that flow. Once it had a limit, for which one refused
forward is enough, its quota held back every ride. On a starved machine one worker refused 1,149 in a tenth of a second at intake, and none in the engine.
A workflow now has a quota only after 32 of its requests in a row were of that flow.

| A random node is paused | Resent, before | After | p99 in ms, before | After |
|---|---|---|---|---|
| For 150 ms about twice a second, at 30,000, on a busy machine at scale 0.005 | 35,066, 0, 29,248 | 18,149, 0, 0 | 3,146, 135, 2,179 | 741, 315, 156 |
| For 100 ms about once a second, at 200,000 | 0, 5,966, 0 | 0, 0, 0 | 110, 131, 114 | 124, 104, 115 |

So this fits the stalls at 200,000, but we never caught one there, and it is not proved to be their cause.

A limit also outlived its key's move. A worker that had been refused by the holder kept that limit when it became the holder. In a script it refused 42% while idle, and now refuses none.

## Three funnels in `mixed`

In each collapse one worker had most of all work. At 20,000 a second it had 91 to 96%, in three runs of three.

| Cause | Now |
|---|---|
| The largest city and the tariff have the same name. Advice about the city's fees named the member `tariff`, and so matched every ride. So did that key's quota. | A value under two members is no clue. Such a request costs a hop. |
| A key gave advice as soon as it was hot, wherever chance had put it. With only the first fix, one worker still had all the work, in one run of one. | It gives none for 0.5 to 1 s, or until 128 of its uses have entered at its home |
| A key is hot after 8 uses, and read-mostly after 12. A worker that asked in between forwarded everything until the next review, and the cities became hot there. | The home corrects it at the next such forward |

At 100,000, p99 was 1,892 ms and ∞ before. With the first two fixes it was 9.1, ∞ and 9.2. The third was found from such a run's counters, and is shown only in a script.

## The engine's thread

One run each of `steady` at 100,000, which is 17,000 for each worker:

| The engine leaves the network's thread at | Workers' µs | Store's | p99 ms |
|---|---|---|---|
| 0.45 cores in any 20 ms | 68.4 | 71.7 | 7.3 |
| The same, with one sender | 69.3 | 71.4 | 7.6 |
| 0.65 in any 20 ms | 52.7 | 66.8 | 7.1 |
| That, or a mean of 0.38 over 400 ms | 70.7 | 73.1 | 8.4 |

So the lower threshold cost a third more CPU and bought nothing at this rate, and the senders were not to blame. Our first mean was too low, since we had left out intake's work.
It is now 0.5. A lone worker on a busy machine then kept one thread at 17,000 a second, for 52 µs against 61, and had two at 25,000, where [one is full](full-machine.md#what-is-full).

## Not mended

Five times 250,000 left a goodput of 76% before these changes and 65% after, in one run each. The generator shares the cores, and ran 1 and 2 s late.
