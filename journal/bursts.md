# Overload in bursts

## The problem

At five times their rate, six workers kept [about 60%](room.md#on-real-processes), and nobody knew why. All runs here are secured, with the archive on and the books not read.
They are from three virtual machines of 32 cores. The same commit cost the engine's thread 14, 19 and 28 µs on them, so compare only within a table.

| Run, before any change | Goodput | What it showed |
|---|---|---|
| Five times 250,000 | 49% | The generator's six threads were full, and sent 1.1 s late at p99 |
| Five times 90,000, with the cluster kept to 12 cores and the generator to the rest | 101% | It sent 0.3 s late |
| Five times 200,000, under `perf` | 43% | The engines used 4.9 cores for 85,000 commits a second. 13% of that was the function that looks at every job each 40 ms. |

So refusing was not the cost: the threads that refuse before parsing were half idle. The engines held a backlog, which we put at 30,000 jobs each from that 13%.
A generator that is behind sends up to 16,384 requests at once, and so does any client that has stalled. Admission had only been tried on an even flood.

## What was wrong

A throwaway script offered 30 keys, drawn by Zipf, twelve times what their worker could do, for 8 s of simulated time. An even flood has 33,400 served and 11,000 dropped, which is the cut at its start.
*Dropped* means admitted, and refused later. Each cell is served, dropped, and the mean of jobs held, in thousands.

| Rules | A burst each 80 ± 40 ms | Each 150 ± 100 | Each 300 ± 200 | Each 600 ± 300 |
|---|---|---|---|---|
| Before | 27, 61, 1.9 | 29, 196, 8.1 | 30, 243, 32 | 31, 0, 132 |
| Only 1 | 27, 14, 0.6 | 27, 20, 1.2 | 28, 85, 10 | 31, 0, 132 |
| Only 2 | 27, 61, 1.9 | 29, 166, 6.6 | 27, 238, 11 | 26, 259, 27 |
| 1 and 2 | 27, 14, 0.6 | 27, 21, 1.1 | 23, 38, 2.7 | 18, 137, 8.5 |
| 1 to 3 | 29, 14, 0.7 | 29, 23, 1.7 | 25, 43, 3.1 | |
| **All four** | 29, 14, 0.7 | 29, 23, 1.8 | 29, 68, 5.4 | 26, 215, 14 |

1. **A flow was forgotten after 100 to 200 ms with no arrivals**, and its limit with it. So each burst was admitted whole. A limit now lasts for a second.
2. **A queue was cut only if it grew twice in a row.** Between bursts it shrinks, so it could grow to 16,384 jobs for each key. A new peak now counts too.
3. **A limit is not cut if its queue has emptied since it was last reached.** The worker may have been idle.
4. **An idle interval adds what the flow could have finished in it.** Without this, one key with a burst each 600 ms was served 14% of what it could do. It is now 79%.

| Not kept | Why |
|---|---|
| Dropping the excess at every cut | With 1 and 2, it took 27,000 served to 22,000 at 150 ms |
| Not doubling a limit while its queue stands | 23,000 to 16,000 at 300 ms |
| Faster growth after a queue has emptied | No gain beyond the noise |

Bursts over 250 ms apart still have much dropped after it was admitted.

## On real processes

`bench overload --workers 6 --rate 180000 --multiple 5 --seconds 15 --warm-up 3 --scale 0.02`, in the order run. The new program lacked rule 4. It had the two changes below, and a draft of others' changes to dials.

| Program | CPU withheld, s | Goodput | Mean queue, ms | Normal after |
|---|---|---|---|---|
| Before | 19 | 67% | 136 | 3 s |
| After | 2 | 91% | 77 | 3 s |
| After | 3 | 97% | 69 | 3 s, but the last second's p99 was 20 ms against a bound of 18, so the finding was missed |
| Before | 5 | 93% | 80 | 3 s |
| After | 1 | 100% | 69 | 3 s |

The function that looks at every job fell from 13% of the engine to 3%, on another machine. **On a quiet host the old program reached 90% too**, so these runs do not prove a gain in goodput.
180,000 was given as the sustainable rate, and not searched for. Some seconds served over 200,000.

## A crowd

`bench overload --crowd --multiple 5 --seconds 15`, once each. The given rate is not the peak: 100 workers served 40,000 to 55,000 a second.

| Workers, and rate | Program | CPU withheld, s | Served a second | Normal after |
|---|---|---|---|---|
| 300, 12,000, for 18 s | Before | 6 | 2,000, falling to none | Never |
| 150, 20,000 | Before | 47 | 5,700 | Its calm was failing too |
| 150, 20,000 | A target of 40 ms, and a usual room of 8 | 117 | 2,900 | The same |
| 100, 20,000 | Before | 137 | 27,400 | The same |
| 100, 20,000 | After | 62 | 42,100 | 2 s |
| 100, 20,000 | After, with clients that never give a route up | 2 | 54,500 | 3 s |

The host decided these more than the program did. **300 workers were not run again.**

Forwards rose from none to 20,000 to 40,000 a second, each with its packets and often a handshake. A client forgets its routes to a worker when a call times out, and only an outcome carried advice.
So a refusal by a full holder now carries it too, and is not held back. Every client already reads advice on any answer. Its gain is not shown: forwards still reached 23,000 a second, and 21,000 with clients that keep their routes.

**Not built: a client that stops sending.** To spare a flooded key's bystanders it must know which requests will be refused, and only the worker has checked which argument tells them. That needs a new field, in five clients.
On six workers it would save little. In a crowd, where a refusal costs a packet and a wake-up, it may save much.

## A hot key's backlog in the scheduler

While runs are on an executor's thread, each part that came back had every waiting job taken from a heap and put back. That was 14% of the engine's thread in one profile of a full city.
Jobs now wait behind the key that holds them up, and only the first is looked at. In later profiles it was 1%, but those may have had their runs inline. It was not timed alone.

## What we got wrong

We took refusals for the cost, and designed a window for clients before we had a profile. And our first two rules looked like a plain gain, until one key with slow bursts was tried.
