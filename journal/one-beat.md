# One beat, on the wall clock

## The problem

In a crowded store a settle waited for [four beats](gateways.md): its claims' at the worker and at the gateway, its append's, and its entry's. The goals were a p99 of 15 ms on twelve thin workers,
10 ms at 100,000 a second across zones, and 150 µs of CPU a settle at 300 workers. **The first is met, narrowly, and the other two are missed.**

## How it was measured

`f8f72601` has a switch for each idea, and changes their settings every second within one run. So rivals share a cluster and a host, and take turns three or four times.
Figures are the median second's, from a 32-thread AMD EPYC virtual machine and a build without link-time optimisation. Runs were secured, with stretched syncs of 0.5 to 1 ms. Answers were checked, and the books were not read.
The first table is one run with the data on a disk, and the second one with it in memory. The host withheld under 2% of the CPU, except in the runs of 36 workers, where it was 3 to 4%.

| Load | Flags of `bench steady --tls --zones 3 --sync-ms 0.5-1` |
|---|---|
| Thin | `--zone-rtt-ms 1 --workers 12 --stores 6 --rate 16000 --scale 0.04`, with one executor each |
| Crowd | `--zone-rtt-ms 0 --workers 36 --stores 6 --rate 48000 --scale 0.12`, with 30 record groups |
| Thick | `--zone-rtt-ms 1 --workers 6 --rate 100000 --scale 0.1` |

Twelve workers are no crowd, and **with no flag they have no beat**. The p99 of 26 ms that we set out to mend was with `--call-interval-ms 3`, which stands in for 300 workers. So it does below.

## Each step

Thin. Each row adds to the one above.

| | p50 / p99 ms | Mean gather, commit | µs: workers, store |
|---|---|---|---|
| Four beats of 3 ms | 15.1 / 23.7 | 5.7, 7.9 | 147, 324 |
| Appends do not wait | 13.2 / 23.4 | 5.8, 5.9 | 155, 319 |
| A gateway waits for the next millisecond | 11.8 / 18.6 | 4.3, 5.9 | 160, 337 |
| So does a journal's leader | 11.0 / 17.8 | 4.3, 5.2 | 162, 385 |
| Turns fall on the beat | 10.8 / 17.4 | 4.2, 5.2 | 161, 377 |
| Beats fall on the wall clock | 10.9 / 17.2 | 4.4, 5.2 | 158, 360 |
| A gateway does not wait at all | 10.0 / 16.4 | 3.4, 5.3 | 152, 355 |
| *No beat, as these twelve have by default* | 8.1 / 12.2 | 1.7, 5.5 | 309, 422 |

With no beat, p99 was 11.8 to 16.1 ms in the ten seconds of three runs, and over 15 in one.

Shorter waits cost packets, and packets are what 300 workers lack. On a machine that 48 workers nearly filled, the quick gateway made p99 *worse*: 47 ms against 35. So we spent most of the gain on a beat twice as long. Crowd:

| | p50 / p99 ms | µs: workers, store | Calls a settle |
|---|---|---|---|
| Four beats of 3 ms | 13.3 / 22.9 | 198, 185 | 2.6 |
| One of 3 ms, with all but the last step above | 10.1 / 19.3 | 192, 211 | 2.7 |
| One of 6 ms, with four turns in each | 11.8 / 20.5 | 156, 173 | 2.1 |
| With three turns | 12.0 / 23.0 | 143, 176 | 2.2 |
| With four, and not on the wall clock | 11.9 / 20.1 | 168, 215 | 2.2 |
| With four, and entries 6 ms apart unless their group is idle | 11.8 / 20.6 | 159, 173 | 2.2 |

So the wall clock saves a fifth of the store's CPU: a node wakes once for many workers. And once appends arrive together, a leader's shorter wait gains little.

## What was built

- **Claims leave once in two call intervals**, at the same moments on every worker. A worker with steady work sleeps until each of its four turns, since a tokio timer is a millisecond or two late.
- **An append leaves at once, and a gateway writes at the next millisecond.** But each does so only once for each interval, with one to spare. Where clocks differ or replies straggle, that keeps their packets to what they were.

Old and new programs, alternately, in two runs of 4 s each. The new one lacked that bound on packets, its leaders waited 1 ms, and it had the second claims below. **The final code has not been timed**, nor run on many machines.

| | p50 ms | Each second's p99 | µs: workers, store |
|---|---|---|---|
| Thin, old | 15.5, 16.2 | 24.2 to 27.3 | 128 to 144, 256 to 272 |
| Thin, new | 14.1, 14.8 | 21.1 to 22.9 | 127 to 129, 265 to 268 |
| Crowd, old | 12.6, 13.0 | 19.6 to 22.0 | 176 to 188, 175 to 184 |
| Crowd, new | 11.4, 12.1 | 17.9 to 20.1 | 143 to 147, 160 to 162 |

That is a sixth less CPU in the crowd, where the goal needs a half. Six workers at 200,000 a second use none of this. One run of each had a p99 of 11.3 to 12.8 ms before, and 11.3 to 13.2 after.

## What was not kept

| Idea | Result |
|---|---|
| **Releases ride with claims.** A leader remembers them in a small table, and answers as if the taker had brought them. It is in `f8f72601`, with no test. | In a crowd with `--split-rate 600`, requests for leases fell from 5.6 in a hundred settles to 3.8, at no cost in CPU. But p99 was 23.6 and 23.7 ms: over 4% of settles were forwarded, and those are the tail. Try it again once forwards are under 1%. |
| **Keep no cold key in a crowd** | Settles that crossed workers fell by about a third, for 8 to 15% more calls. p99 fell from 23.6 to 19.0 ms in that crowd, in separate runs. It was 23.7 and 22.4 on the thin load, and no better on the thick. A job whose keys stay with one worker would claim them all again, and we did not measure that. |
| A key that its holder has just let go is claimed again off the beat | The thin load's p99 fell from 23.2 to 21.4 ms, and the crowd's did not move. But its packets grow with handoffs, which multiply in an overload. On a starved machine the program that had it made a third more calls than the old. |
| A smaller sample of kept keys | More crossings, since a worker learns later |
| Eight entries in flight, with no wait between them | Thick: 0.3 ms off the commit. At 200,000 a second: 0.4 ms more, and 4 µs. |
| Twice as many appends in flight | Nothing |
| Turns twice to four times as often | Thick: 0.2 to 0.4 ms off p50, for 2 to 4 µs |
| A cheaper claim | A thin worker's profile is flat: the engine has a fifth, the kernel a seventh, tokio a ninth and the store's client a twentieth |

We had guessed that the gateway's wait would vanish on the wall clock. It does not, since its timer's milliseconds are not the wall clock's.

## What stands between the thick load and 10 ms

Its p50 is 7.3 ms, and its p99 10.2 to 11.6. The mean gather is 1.7 ms, of which a round trip is 1. The mean commit is 4.4 ms, of which a round trip and a sync are 1.8.
By arithmetic, waiting for the sync in progress, and for the slower follower, adds 0.6. The quicker turns and entries together gave a p99 of 10.0 to 11.0, against 10.6 to 13.4 in that run. So no wait that we can set is the cause.
We did not time the steps inside an entry.
