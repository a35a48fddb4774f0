# Runs that leave a full engine's thread

**The problem.** The hottest worker's engine thread limits one machine's peak, hot transfers and [a dense city](dense-values.md). Light workflows run on it, and are about a quarter of its time.
They go to an executor only if they cost three quarters of the engine's own work.

**The rule that we tried.** Runs also leave once the engine and its runs average over 75% of a core for about 400 ms, unless they cost under a tenth of the engine's work.
**It helped settles and hurt hot transfers in both of two pairs, so it was not kept.** It is `6069c09d`, whose unit test was never run.

## Figures

A 32-core AMD virtual machine, and one incremental build with the rule as a switch. Runs were secured and alternate, of 4 to 6 s. Answers were checked, and the books were not read.
Settles had the archive on. The host was often busy, and nearly every run was overloaded. Each cell is *without*, then *with*.

| Load | Thousands done a second | p99 ms | The engine, µs a commit | CPU that the host took, % |
|---|---|---|---|---|
| `steady` at 250,000 | 245, 249 | **2,228, 55** | 20.9, 16.0 | 5, 7 |
| | 121, 123 | Unanswered | 31.3, 29.5 | 18, 22 |
| At 300,000 | 203, 209 | 7,930, unanswered | 24.9, 20.7 | 8, 10 |
| | 140, 174 | Unanswered | 27.9, 22.2 | 19, 14 |
| The dense city, at 57,000 | 50, 52 | 5,210, 2,982 | 20.0, 16.3 | 0, 0 |
| | 33, 37 | 7,242, 6,816 | 30.1, 23.8 | 2, 5 |
| `skewed` at 150,000 | **100, 74** | 7,766, 9,306 | 9.7, 11.1 | 0, 0 |
| | 71, 23 | Unanswered | 13.6, 55.5 | 7, 12 |

One run of each pair in the last four rows was sampled by `perf` for 2 s. For the calm pair of transfers that was the run with the rule, so some of its loss may be the sampling's.
In the last row, the hot accounts [kept moving](where-the-time-goes-on-one-machine.md#hot-transfers) with the rule, which may be chance.

An earlier form went by a single window of 20 ms at 80%. On a calm host it took the [optimized build](optimized-build.md) from 308,000 to 326,000 of 330,000, in one pair.
The dense city at 80,000 gained nothing from it: 45,000 and 45,000 in the plain build, and 53,000 and 52,000, then 47,000 and 39,000, in the optimized one.

## Why transfers lose

An executor took 3.8 µs for a transfer, and yet the engine's thread got dearer. Offloading does more than move runs. The scheduler then looks for parts that can run side by side, and turns come five times as often.
`Queue::choose` went from 2.6% of the thread to 5.6%, and the rest is flat. **Next we would try one executor with the serial scheduler**, so that only the run moves.

## What a full thread does

In the overloaded dense city, copying memory is 7.5 to 9% of it, one closure over keys 5.8%, the coordinator's poll 3 to 5%, and nothing else over 3.3%.
We had suspected the search of a hot key's users in `remove_user`, which is linear. It is 1.2 to 2.1%.
