# Placement: whether keys or work should travel

## The problem

A workflow runs where all its keys are, so either the keys or the work must travel. If keys always do, one that everybody wants bounces between workers and is mostly in transit. If work always does, it piles up on one worker. And when traffic shifts, millions of keys want to move at once. The engine may learn only from traffic.

## The design

- Cold keys follow the workflows that need them. Hot keys stay, and work is forwarded to them.
- When two hot keys meet, the one that pulls less is **lent**, and goes home afterwards.
- A hot key moves for good only to a worker that clearly uses it most, after a least stay of 2 s, and within a budget for each worker and each record shard. An overloaded worker sheds its other keys.
- A hot key that is seldom written is shared under read leases.
- A cold key is let go if a sample of kept keys shows that they are mostly wanted elsewhere next.

All of it is advice. Wrong advice costs a hop or a handoff, never a right answer.

## The rivals

Commit 86dce44 has each behind the variable `LEASEFLOW_POLICY`, and b52141a removes them.

| Policy | What differs from `Affinity`, the design above |
|---|---|
| `Gather` | No loans: hot keys that are used together gather on one worker |
| `MoveOnMiss` | Every key goes to whoever asks |
| `NoBudgets` | Optional moves have no budget and no least stay |
| `Pinned` | Each key has a home chosen by hash, and is only ever lent |
| `NoCache` | A key is let go as soon as no workflow needs it |
| `AlwaysKeep` | Cold keys are always kept |
| `SeldomKeep` | Cold keys are let go unless nearly all are used here again |
| `Serial` | One executor, in place of the precedence graph's parallel parts |

## First, in virtual time

`cargo run --example placement` runs real engines with fixed delays, so it shows only what the protocol costs. With 40 workers, 15,000 rides a second and 5,000 more on one promo:

| | p99 of bystanders | p99 of hot rides | |
|---|---|---|---|
| `Affinity` | 5.2 ms | 6.2 ms | 13,000 handoffs a second |
| `Gather` | 3.9 ms | 4.1 ms | 94% of workflows forwarded, towards the promo's one worker |
| `MoveOnMiss` | 743 ms | 796 ms | |

`Pinned` misbehaves on that traffic, so it is not compared on it. The same program showed what we had wrong at first:

- **A key that is only read drew all the work to its holder**, for seconds. Shares are now given from 12 uses with no write.
- **Warm keys bounced.** With 2,000 of them and no locality, 20,000 workflows a second made 9,500 loans and 28,000 handoffs. Now a key is lent only if it has a real home, and cold keys are let go when they are mostly wanted elsewhere next: no loans, and 600 to 4,000 handoffs.
- **A moved hot key left its cold companions behind.** Six seconds after every city's entry changed, 63% of workflows were local. Releasing the companions made it 97%.
- **A paused holder of the promo stalled 65% of bystanders.** It is 43% now that its hot keys keep their pull at their next holder, and fewer keys drift to it. Loans still strand the keys that are out on loan.
- Handoffs in a failover fell from 44,000 to 21,000.

## Then, on real processes

These are from 86dce44 on a 32-core AMD EPYC virtual machine that ran nothing else. The workers, three store nodes and the generator shared it.

**They are smaller and shorter than the goals ask**: `--scale 0.02` (841,000 accounts) in place of 1, mostly 4 to 12 s after a warm-up of 2 to 6 s, and at 15,000 a second where half of the sustainable rate was meant. So caches were still filling. Every run is listed, in order, and a lone figure is a single run. The host held the machine's CPUs back far more in the first round (470 s of waiting, against 23 to 34 s in each later stretch), which may be why the first `hot-promo` runs are the worst.

**The books balanced in all 61 runs that finished.** A third `overload` was cut off unreported when our time on the machine ended. "Local" means that a workflow needed no hop and no other worker's key. A read from the store does not count against it, which flatters policies that keep little.

### One hot promo

`hot-promo --rate 15000`, with 5,000 hot rides a second more, for 8 s on 40 workers and 7 s on 8.

| Workers | Policy | p99 of hot rides, ms | p99 of bystanders, ms | The promo's moves a second | Local, % |
|---|---|---|---|---|---|
| 40 | `Affinity` | 170, 40.2, 47.1 | 133, 33.0, 34.3 | 0, 0, 0 | 12, 19, 19 |
| 40 | `Gather` | 379, 226 | 377, 181 | 0, 132 | 1.9, 1.6 |
| 40 | `MoveOnMiss` | 27,957 unanswered | over 1% unanswered | 25.9 | 25 |
| 8 | `Affinity` | 38.1, 22.5, 26.0 | 33.5, 19.7, 20.2 | 0, 0, 0 | 27, 30, 30 |
| 8 | `Gather` | 58.4, 13.6, 18.3 | 47.6, 13.0, 17.5 | 175, 0, 0 | 7.2, 12, 12 |
| 8 | `MoveOnMiss` | 71.2 | 42.8 | 216 | 52 |

Every run but `MoveOnMiss` on 40 workers answered all hot rides and spent the budget exactly. Virtual time had favoured `Gather`, because work costs nothing there. On 8 workers it does win two runs of three, but on 40 it is two to five times slower, and in two runs of five the promo itself bounced. Loans cost 17,000 to 20,000 lease moves a second, against 3,000 without the promo.

`paused-owner`, on 8 workers: the promo was served again after 1.88, 1.99 and 1.90 s. But the worst second's p99 over all requests was 2.7, 3.1 and 3.4 s, and waits were not back to normal until 4, 5 and 7 s after the pause began.

### Storms

Eight workers, and a shift of 6 s in a run of 12. Locality is read 3 s after the shift.

| Storm | Policy | Worst second's p99, ms | Times that before | Local before, % | Local after, % |
|---|---|---|---|---|---|
| wake | `Affinity` | 19.2, 11.5, 13.7 | 1.54, 1.17, 1.05 | 82.4, 82.7, 82.1 | 73.7, 73.2, 73.2 |
| wake | `NoBudgets` | 13.8 | 1.19 | 82.6 | 73.3 |
| reroute | `Affinity` | 13.7, 14.1, 14.1 | 1.13, 1.40, 0.79 | 83.0, 83.1, 83.1 | 60.0, 60.4, 60.7 |
| reroute | `NoBudgets` | 16.6 | 1.17 | 83.2 | 61.7 |
| reroute | `NoCache` | 18.7 | 1.17 | 82.6 | 82.1 |
| reroute | `Pinned` | 7,596 unanswered | | 0.2 | 0.1 |
| flood | `Affinity` | 27.0, 20.9, 24.2 | 1.36, 1.47, 1.23 | 91.8, 92.3, 91.9 | 54.4, 54.2, 55.0 |
| flood | `NoBudgets` | 38.9 | 1.36 | 92.1 | 54.6 |
| reroute, the full 120 s, read 30 s after | `Affinity` | 50.9 | 3.59 | 76.8 | 72.6 |

The full run's p99 was 11.6 ms overall, and we do not know what caused its worst second. A flood moved 42,500 to 42,900 leases a second, and as many with no budgets. Waking and rerouting moved about 3,000, far below one worker's budget of 20,000. **So these runs do not show that budgets pay.** The flood with no budgets was already slower before its shift.

### Steady traffic

`steady --rate 30000 --workers 4`, for 4 s.

| Policy | p99, ms | Local, % | Lease moves a second | Workers' CPU, µs a ride | The store's |
|---|---|---|---|---|---|
| `Affinity` | 16.6, 16.1 | 87, 87 | 3,975, 3,977 | 203, 198 | 297, 301 |
| `Pinned` | 22.9, 66.0 | 0.9, 1.3 | 153,382, 155,227 | 232, 222 | 304, 299 |
| `NoCache` | 18.2, 17.0 | 89, 89 | 2,214, 2,275 | 181, 183 | 311, 315 |
| `SeldomKeep` | 17.0, 15.4 | 95, 96 | 1,380, 1,288 | 192, 191 | 297, 304 |
| `Serial` | 16.8, 18.2 | 87, 87 | 3,924, 3,992 | 186, 185 | 302, 294 |

`Pinned` also left 22 and 14 requests unanswered. It is a quick imitation, so part of its loss may be its own faults. The others are too close to rank. In 8 s most riders are seen once, so a cache has little to save. And at this rate one executor is enough: the precedence graph gains nothing, and costs about 8% more of the workers' CPU. We did not compare them at saturation.

With no locality, `uniform --rate 80000 --workers 4`, all three kept up, so none showed its ceiling:

| Policy | p99, ms | Lease moves a second | All CPU, µs a transfer |
|---|---|---|---|
| `Affinity` | 19.8, 19.8 | 9,109, 9,107 | 193, 193 |
| `AlwaysKeep` | 23.7, 22.4 | 66,915, 66,984 | 197, 198 |
| `NoCache` | 17.4, 21.9 | 2,473, 2,548 | 191, 187 |

### Saturation and overload

Four workers were offered 140,000 a second for 4 s. Waits were seconds long, so these are not sustainable rates. In all but `steady` the generator itself ran up to half a second late.

| | Commits a second | Against `steady`, % | Unanswered |
|---|---|---|---|
| `steady` | 110,065, 114,931 | | 0, 0 |
| `mixed` | 84,093, 107,267 | 76, 93 | 5, 0 |
| `scattered` | 78,108, 83,322 | 71, 72 | 49,674, 779 |
| `scattered --learn-routes` | 86,820, 96,542 | 79, 84 | 470, 0 |

`overload --rate 100000 --workers 4 --seconds 30` offers 200,000 a second for 15 s. Goodput was 116,618 and 102,160, which is 90% and 79% of the 130,000 that this machine has reached at best. Waits were normal again after 5 and 6 s. The nodes' memory went from 2.1 GiB to 3.8, to 4.3 in the second half, and to 4.7 or so afterwards. Receipts and ids were piling up too, so this neither shows nor rules out a bound.

Overload on a single key is much worse: see [counters](counters.md#figures).

## Against the goals

This is how things stood at 86dce44. [Later runs](#at-scale-1) supersede it.

| Goal | Result |
|---|---|
| Hot promo on 40 workers: all finish, the budget is spent exactly, and the lease moves at most once a second | Met in three runs. It never moved. |
| Its p99 is at most 25 ms, and bystanders' 10 ms | **Missed**: 40 to 170 ms, and 33 to 133 ms. The 43 processes shared 32 cores, but 8 workers missed too. |
| Paused holder: nothing stale, and served again within 2.5 s | Met: 1.88 to 1.99 s |
| Storms: no second's p99 over 25 ms, or twice that before | Met in six short runs. **Missed** in the only full one: 50.9 ms. |
| Locality back within a tenth after 30 s | Met in one full reroute: 72.6% against 76.8%. Not measured for waking. |
| Flood: p99 of 25 ms | Met in two runs of three. The other had a second of 27.0 ms. |
| `mixed` sustains `steady`'s rate | **Missed**: 76% and 93%, at saturation |
| `scattered` sustains 70% of it | Barely, at saturation: 71% and 72% |
| No locality: at least the throughput of fetching from the store | Level at 80,000 a second, for 1 to 3% more CPU. Ceilings not measured. |
| Affinity beats pinning | Met, on `steady` and on rerouting |
| Affinity beats no caching | **Not shown.** p99 is 1 to 5 ms lower, in too few runs, for the same CPU. |
| Overload: 80% of peak goodput, and normal waits within 5 s | Met in one run, and **narrowly missed** in the other. Bounded memory was not shown. |

## The first choice

`Affinity` stays. `MoveOnMiss` and `Pinned` collapse, and `Gather` gets worse as workers are added. `SeldomKeep` is the one to try again: it makes a third of the moves at the same p99. But runs this short cannot show what it would lose by letting go of riders who come back, and that is also the question that `NoCache` leaves open. Both need scale 1 and a warm cache.

## Which cold keys to keep

Above, affinity could not be told from no caching. The rule was one for all keys: keep them unless three in five are next wanted elsewhere. That weighs CPU, but the goal is a p99. Every ride claims its id anyway, and a wallet's claim goes beside that one for nothing. A handoff comes *after* it, with a round trip and an append. So a kept wallet saves no time, and makes a visitor wait, and again when the visitor is home.

Drivers are different, for they are never wanted elsewhere. Names may not be used to tell them apart, and one key's own history is too short. But **a key's place among its workflow's keys** says what it is for. Each such role now has its own share of kept keys that were lost, and keys are let go above one in sixteen. One key in 64 is kept regardless, to notice a change ([later, fewer](storms.md)). The change is "engine: keep cold keys by the role they play, and only if few are lost".

In virtual time, with 0.15 ms a hop and 0.6 ms a quorum write, in the twelfth second:

| Traffic | Policy | p99, ms | Handoffs a second | Claims a second |
|---|---|---|---|---|
| `steady 8 30000` | By role | 3.1 | 452 | 96,083 |
| | `AlwaysKeep` | 3.8 | 1,298 | 93,368 |
| | `NoCache` | 6.2 | 2,349 | 153,376 |
| `steady 40 15000` | By role | 3.1 | 507 | 53,239 |
| | `NoCache` | 14.8 | 1,941 | 80,313 |
| `reroute 8 30000` | By role | 3.7 | 1,183 | 115,288 |
| | `NoCache` | 6.2 | 2,471 | 153,334 |

Against the old rule, 300 workers with counters went from 17,982 handoffs a second to 4,061, and `scattered` from 5,017 to 885, for a tenth to a fifth more claims.

Real processes ran on an 8-core virtual machine whose host took 6 to 13% of its CPU, so **its waits are ten times a quiet machine's and rank nothing**. Three workers and `--scale 0.02`, alternately:

| Offered | Policy | Commits a second | p99, ms | Lease moves a second | Claims a second |
|---|---|---|---|---|---|
| `steady`, 15,000 | By role | all | 247, 268, 155 | 452, 491, 467 | 45,653, 45,639, 45,802 |
| | `AlwaysKeep` | all | 322, 221, 188 | 2,040, 2,058, 2,050 | 38,501, 38,553, 38,672 |
| | `NoCache` | all | 180, 96, 149 | 1,647, 1,483, 1,686 | 70,917, 71,836, 71,361 |
| `steady`, 50,000 | By role | 40,804, 38,177, 46,703 | seconds | | |
| | `NoCache` | 17,069, 28,560, 36,985 | seconds | | |
| `storm-reroute`, 50,000 | By role | 38,344, 37,086, 36,658 | seconds | | |
| | `NoCache` | 22,335, 18,555, 32,114 | seconds | | |

So at a low rate caching saves nothing that shows: the CPU was the same, since the store pays for calls and not for keys, and no caching had the lower p99 in all three rounds. **It pays at saturation.** With two workers and `--scale 0.1`, offered 60,000, the margin was less clear: 19,745, 19,618 and 19,841 against 15,143, 16,594 and 25,945.

Most handoffs that remain are the two copies of a repeated request, fighting over its keys. We meant to stop that, but with no repeats at all p99 fell only from 3.1 ms to 3.0.

## A tariff on tour

`mixed` had seconds with a p99 ten times the usual, in virtual time with 40 workers and a slow network. Each followed a write of the tariff.

- Its holder judged it by the reads made there. Sharers' reads cannot be seen, so a holder with little work of its own forgot that it was hot. Sharers now count as uses.
- While it was on loan to its writer, every reader asked for it again. The borrower could not share it, and so gave it to each in turn. A borrowed key now goes home first, with the asks.

The worst second of `mixed 40 30000 16` fell from 335 ms to 107, where a second with no write has 38.

Offered 50,000 a second in turn on the 8-core machine, which is about its limit, `steady` did 51,858, 50,155 and 36,082, `mixed` 50,027, 46,960 and 50,100, and `scattered` 48,571, 47,126 and 48,349. That is too noisy to show a difference, and says nothing of their rates at a p99 of 10 ms.

## What a hot promo adds

Bystanders' p99 is 4.9 ms in virtual time, against 3.1 without the promo. A loan keeps their fee account away for two appends and two hops, and with 5,000 hot rides a second more than 1% of them meet one. We see no way round that with plain keys. Counters need no loans.

At a cold start the promo's holder also collected the fee accounts, and with them every city's work, for the 2 s of the least stay. That now applies only after an optional move, and forwards are back to normal in the second second, not the fourth.

## Many workers

A settle cost 1,000 µs over 300 workers, and we suspected something that grows with their number. **It is mostly the low rate at each.** On the same 8-core machine, 60 workers at 67 settles a second each cost as much, and three at 5,000 each cost 125 µs. A thin worker has nothing to batch, and makes a call for nearly every key.

What did grow with the cluster was smaller:

- Hints went to every worker that had used a key once, and repeats make that nearly all. They now go to those who come back.
- A link was probed after any message, which tripled the packets of a stray one. Now only after an answer is missed.
- A round of write-back calls every shard, so beyond six shards rounds are now rarer.

With those, roles, and that hour's other changes, the 60 workers cost 886, 899 and 859 µs a settle, against 952, 958 and 880. Lease moves nearly halved. p99 was 187, 240 and 227 ms, against 268, 252 and 120. Calls to the store remain: at 1,333 settles a second for each worker, there are 1.3 a settle with 8 record shards, 2.1 with 15, and 3.2 with 30.

## At scale 1

These are from `59b55cc`, with the switch of 86dce44 put back for the purpose. `Pinned` now sends work to a hot key's home
and borrows the rest, and no longer loses requests. `NoCache` keeps a key while jobs are queued for it, which flatters it.

Each round ran its policies in turn on one 8-core virtual machine, with four workers, 42 million accounts and empty caches.
A cell lists the rounds in order. "Stolen" is the share of CPU that the host took. `docs/results/scenarios.md` at `c17ab39`
has the goals, the runs on 32 cores, and where the rules were bent. Every request of the runs listed was answered,
and the books balanced after each.

`steady --rate 15000`:

| Policy | p50, ms | p99, ms | Local, % | Lease moves a second | CPU, µs a ride | Stolen, % |
|---|---|---|---|---|---|---|
| `Affinity` | 22, 37, 14 | 82, 246, 78 | 98 | 276, 298, 268 | 361, 375, 347 | 1.7, 1.3, 1.5 |
| `NoCache` | 31, 34, 45 | 135, 250, 255 | 71 to 76 | 1,578, 1,602, 1,648 | 374, 378, 332 | 1.2, 0.7, **16** |
| `Pinned` | 111, 108, 54 | 391, 541, 449 | Under 1 | 120,759, 120,829, 102,286 | 416, 424, 379 | 0.8, 0.4, 6.3 |

The highest rate within a p99 of 250 ms, for 60 s:

| Scenario | Policy | Commits a second | CPU, µs each | Stolen, % |
|---|---|---|---|---|
| `steady` | `Affinity` | 22,719, 20,826, 32,920 | 270, 302, 213 | 1.0, 0.4, 1.9 |
| | `NoCache` | 18,305, 15,684, 22,174 | 299, 368, 269 | 2.0, 2.7, 4.4 |
| | `Pinned` | 7,096, 8,655, 15,451 | 766, 656, 427 | 0.3, 1.4, 2.0 |
| `uniform` | `Affinity` | 36,881, 34,033, 35,346 | 171, 169, 171 | 2.2, 0.6, 4.0 |
| | `NoCache` | 46,678, 33,188, 40,993 | 128, 190, 165 | 0.6, 0.5, 0.8 |

Storms at 15,000 a second, with a shift of 60 s in a run of 120:

| Storm | Policy | p99, ms | Worst second before the shift | From the shift on | Local after, % | Stolen, % |
|---|---|---|---|---|---|---|
| wake | `Affinity` | 65, 101, 65 | 120, 175, 112 | 101, 188, 143 | 97 | 4.2, 1.1, 3.0 |
| | `NoBudgets` | 46, 81, 68 | 79, 232, 131 | 122, 118, 118 | 97 | 1.7, 0.8, 4.9 |
| | `NoCache` | 113, 115, 86 | 137, 346, 158 | 257, 244, 216 | 65, 69, 74 | 1.5, 0.6, 1.8 |
| | `Pinned` | 336, 369, 475 | 371, 377, 672 | 786, 885, 1,245 | Under 2 | 4.8, 1.1, 10 |
| reroute | `Affinity` | 67, 92, 124 | 61, 170, 91 | 99, 161, 264 | 98 | 2.0, 0.9, 4.8 |
| | `NoBudgets` | 49, 89, 132 | 56, 108, 170 | 82, 211, 276 | 98 | 0.5, 1.2, 10 |
| | `NoCache` | 100, 75, 133 | 123, 139, 156 | 231, 174, 350 | 70, 80, 68 | 0.5, 0.2, 2.2 |
| | `Pinned` | 236, 219, 424 | 175, 340, 299 | 410, 356, 889 | Under 1 | 1.3, 0.1, 0.6 |
| flood | `Affinity` | 155, 119, 213 | 208, 110, 164 | 289, 174, 367 | 98 | 2.0, 1.9, 1.2 |
| flood, on other machines | `Affinity` | 20, 230, 90 | 11, 255, 61 | 38, 436, 158 | 98 | 0.0, 0.9, 0.4 |
| | `NoBudgets` | 23, 140, 62 | 26, 130, 104 | 50, 238, 170 | 98 | 0.0, 1.7, 0.0 |

In those first three floods each worker wanted 5,600 keys a second, and was handed 4,656, 5,769 and 4,238 leases.

`hot-promo` on 40 workers and 32 cores, with 5,000 hot rides a second and 15,000 others:

| Policy | p99 of hot rides, ms | Of bystanders | The promo's moves a second | All lease moves a second |
|---|---|---|---|---|
| `Affinity` | 21.1, 24.1, 23.6 | 19.3, 21.4, 20.5 | 0.08, 0.05, 0.05 | 7,802, 7,634, 7,780 |
| `MoveOnMiss` | 274, 381, 319 | 114, 176, 152 | 199, 157, 174 | 6,587, 6,485, 6,514 |

What they say:

- **Caching pays**, by 24 to 48% of the highest rate. At a fixed rate its worst second from the shift on was better in all six storms, and its p99 in five.
- **With no locality it has not been shown to be as fast as keeping nothing.** It lost two rounds of three, by about the search's
  resolution, and more CPU was stolen from it in both. The first two rounds, on one machine, show how little that settles: `NoCache` itself fell by 29%.
- **Budgets make no clear difference.** They had seemed to help in [the milder flood](storms.md#the-flood-was-too-mild) of `88da7a1`, with worst
  seconds of 102 to 120 ms against 176 to 181. In the full one about 23,000 leases move a second with them or without, since those moves are not optional.
- **Moving on every miss costs 13 to 16 times the hot rides' p99**, though it answered them all.
- **The precedence graph does not pay for a settle.** It was last compared at scale 1 at `88da7a1`. At 15,000 a second its p99
  was 86, 96 and 77 ms, against 65, 64 and 85 for `Serial`. Its highest rates for 20 s were 28,659 and 36,470, against 24,213 and 38,874,
  in the two rounds that no full disk spoiled. It [does pay](engine-thread.md#the-graph) for heavier workflows.

## Raced again, on the fast path

Each against its absence, by a switch that was not committed. Four workers on a quiet 32-core machine, at `--scale 0.01`, for 3 to 14 s. Every run is listed.

| What | Run | With | Without | So |
|---|---|---|---|---|
| Moves for affinity and load | `storm-reroute`, 40,000 a second | 69% local, p99 6.9 ms, 93 µs a ride | 38% local, 6.2 ms, 91 µs | They restore locality, which saved nothing at this rate on loopback. |
| Splitting a batch by its precedence graph | `steady`, 100,000 | p99 35, 13.5 ms; 74, 71 µs | 12.0, 12.0 ms; 73, 70 µs | No gain for a settle. Only [heavier workflows](engine-thread.md#the-graph) have shown one. |
| Learned `keys` patterns | The same | 70, 72, 71 µs | 77, 75, 76 µs | They stay. |
| Refusing a flooded key's requests by an argument's hash | `hot-key`, offered 300,000 and 165,000 | 55,700 and 53,300 served | 48,800 and 56,000 | Unclear alone. With [three earlier pairs](overload.md#refusals) it has won four of five, and stays. |
| Learned routes | `scattered`, 80,000 | 94% local, p99 14 ms, 86 µs | 24% local, 27 ms, 88 µs | They stay. |

Move budgets and the placement example had already been removed.

## Each heuristic against its absence

In virtual time, at 30,000 rides a second on 8 or 40 workers, and on six real workers at 80,000 for 8 to 12 s. The switches were not committed. One run each, unless two are given.

| Without | In virtual time | On real processes | So |
|---|---|---|---|
| Roles, keeping every cold key | 14 times the handoffs, and p99 7 ms for 5 | | They stay. |
| Roles, keeping no key after one use | 31% more claims | Peak 195,403 and 192,838, for 199,561 and 205,499. But a storm's worst second was 10.4 ms, for 11.3 and 13.5. | They stay, narrowly. |
| The sweep of a role that wanders | 54% more handoffs, and p99 6 ms for 5 | No clear change | It stays. |
| The sweep of a moved hot key's cold companions | 6% more claims in a storm | Worst second 13.9 and 12.8 ms, for 11.3 and 13.5 | **Removed** |
| Moves for affinity | Five times the forwards | | They stay. |
| Shedding | With a hot promo near the limit, p99 is infinite, for 18 ms | | It stays. |
| Repeating hints | The same | | They stay. |
| A key staying with its backlog, or a full worker counting as busy | No change, but no run had a fault or an overload | | They stay, on [earlier](contention.md#the-rules-for-backlogs-raced-again) [figures](admission.md#on-small-machines). |

"A busy worker takes no hot keys" [was a trap](metastable-overload.md#5-busy-workers-could-not-swap-keys), and now holds only if it has more to do than the holder. Escalation was not raced again.
