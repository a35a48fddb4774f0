# A dense city stays whole

**The problem.** In a storm, one city has 57,000 rides a second and only 680 drivers. Its fees are [split](split-values.md) from 5,000 a second. That spreads its rides over the workers, and each must then fetch a driver
that another is using. Whole, the fees keep all the drivers and promos at one worker. Only `--split-rate never` avoided the split, and a city with many drivers needs it.

## The rule

[Coupling](../crates/engine/src/placement/coupling.rs) already asks whether a hot key is led now by one key and now by another. While the fees are whole they lead everything, so that shows nothing.
The same question is now asked with the leader left out. If over a sixteenth of a value's runs have a hot key whose next leader has changed, the value is *dense*, and is not split for its rate.

| Not chosen | Why |
|---|---|
| Any value that is used with another hot key | A global account that is used with each merchant's key splits well, since each merchant has one home |
| Any that is used with two | A city and one of its promos also go together |
| A higher `--split-rate` | No one rate suits both a dense city and a large one |
| Not splitting a dense value that is often lent | In `hot-promo`, that split is what spares the bystanders |

Those lost on argument, and the sixteenth is a guess. The verdict falls when the value passes 5,000 runs a second, and a key is hot from about three. So a city is dense up to about 1,700 drivers.
**A value that turns dense after it was split stays split** until it is read, and a dense one is limited to one worker's rate.

## Figures

On an idle 32-core machine, before the window of admission was replaced:
`bench steady --tls --workers 43 --cities 1 --sync-ms 8-12 --rate 57000 --scale 0.0024 --warm-up 6 --seconds 7 --worker-flags "--threads 1" --answers-only`.
At that scale the city has one promo, so a throwaway patch gave it 50 in some runs.

| Promos | Rule | Splits | Handoffs in 12 s | Workers' µs | p99 ms | Resent |
|---|---|---|---|---|---|---|
| 1 | Without | Not counted, 22 | Not counted, 19,130 | 60, 76 | 4,178, 4,588 | 107,719, 116,196 |
| 1 | With | Not counted, 0 | Not counted, 5,908 | 36, 41 | 47, 1,106 | 0, 75,187 |
| 50 | Without | 1 | 17,860 | 44 | 168 | 30,827 |
| 50 | With | Not counted, 0, 0 | Not counted, 6,224, 6,161 | 53, 36, 43 | 5,964, 64, 1,044 | 167,889, 0, 89,236 |

So the city stays whole, with no flag. But p99 was under 100 ms in only two runs of five. In the others the holder refused work, as it did with `--split-rate never` and that window. They have not been repeated without it.

With [room](room.md), the archive on, one promo and no flags for workers, **the holder's engine thread decides**. These are three machines of 32 cores:

| That thread's µs a commit | It was busy | Served a second | p99 ms |
|---|---|---|---|
| 14 | 79% | All | 55, 56 |
| 11, on that machine, with runs on an executor | 61% | All | 50 |
| 19 | 98 to 100% | About 52,000 | 4,817, 6,914 |
| 28 | 100% | About 36,000 | 7,340 |
| 24, on that machine, with runs on an executor | 92% | About 39,000 | 6,488 |

Runs leave the engine's thread only when they cost three quarters of its own work. A throwaway switch made that a fifth, in the two rows that say so. That is one run each, and it was not tried on a full machine, so it is left out. [A later race](full-engine-thread.md) did not keep it either.

Both storms, once each on 43 workers at 57,000 a second, answered everything. The worst second's p99 was 2.3 times the calm one's when cities woke, and 0.9 times when entries shifted.

`hot-promo --tls --scale 0.02 --rate 100000`, in one pair of runs while the host withheld five or six cores, had 6,730 lease moves a second before and 7,068 after. Bystanders' p99 was 37 and 50 ms, and hot rides' 55 and 62.
A promo is never split, and a key that is used alone cannot be dense. `hot-key` was not run.

A worker's [threads](collapses.md#the-engines-thread) already let it burst to three cores, and the packaged manifests set no limit on CPU. The manual now says to set none.
