# Counters: one key that outruns one thread

## The problem

Workflows that write one key run one after another, on one thread of one worker. A global promo, or a large city's fee account, is then a ceiling that more machines do not raise. Yet those workflows hardly care what the number is. They add to it, or want to know that 300 cents are left.

## The options

Only the last was built, so the others lost on argument and not on figures.

| Way | Why not |
|---|---|
| The developer shards the key | Every reader must know the shards, and a shard that is empty says "nothing left" while others are not. |
| Journal deltas, and add them up later | Serves `add` but not `take`. Facts would stop being whole states that apply in any order. |
| Escrow as a new kind of lease | Needs its own handoff, recovery and fencing, and a larger model. |
| **Escrow in ordinary keys** | |

A split counter is a pool, in its own key, and a portion for each worker, in a key of its own. Splitting, refilling and merging are parts of the transactions that need them. So a dead worker's portion is recovered like any key, and the lease protocol did not change. That is also why `crates/model` has no scenario for it.

A counter splits only when its uses are spread over workers. A refill is a thirty-second of the pool or less, so portions shrink as the budget does. Once a refill would cover fewer than four takes the counter is merged, and only a plain number ever says "nothing left".

## How it is checked

The meaning is the default `add` and `take` of `protocol::workflow::Transaction`: a `get` and a `put`.

- **A property test** runs 2,000 scripts by four workers against that meaning, with keys gathered or not at random.
- **The simulator** replays the runs that took effect over plain numbers, and demands the same answers. 20,000 seeds passed, with 41,295 splits, 8,378 refills and 41,252 merges. The same seeds had 57,158 shares, 8,624 recalls and 443 keys shed.
- **`verify`** sees only calls, so it bounds each count by what was known before it and sent before its answer.
- **Seven planted bugs** each fail a short test. Six are also put to the simulator, which catches them. It later lost one, which needs a portion with exactly nothing in it: 4 seeds of 5,000 failed, and none of the usual 1,000. Now some adds are taken back at once, and 288 of 5,000 fail.

## What review found

- **A wrong answer.** `put(k, 0)`, `take(k, 1)`, `abort(...)` took 1. A blind write needs no lease until it commits, so the run could not see that `k` was split, and took from its old portion. A commit would have run again, but an abort drops its writes and was final. The property test finds it in a few hundred scripts.
- A counter that `keys` left out fetched its own key for every `add`, from whoever used it last. Such a miss now gathers the worker's portion, and so does an `add` of 0.
- A worker never forgot which counters it had portions of, so after 16,384 of them no new one got the fast path.

One simulator seed failed for a reason of its own. With one key to a call and a round trip of 21 ms, 30 s has room for about 1,400 write-backs, and the final read needed more. We first blamed a newly added stream of requests, which that seed did not have. The final read now goes in waves where calls are that small, each with the same 30 s.

## Figures

**We have not found either ceiling, only what happens far above it.** On a quiet 32-core machine, at 86dce44, we ran `leaseflow bench steady --global-promo 1 --rate 100000 --seconds 4 --warm-up 2 --scale 0.02 --workers 4`, alternately:

| | Settles a second | Unanswered, of about 400,000 | Local workflows | Lease moves a second |
|---|---|---|---|---|
| `get` and `put` | 12,599 and 9,653 | 322,028 and 330,448 | 1.3% and 1.6% | 100 and 40 |
| `--counters` | 8,010 and 30,946 | 339,120 and 196,410 | 18% and 35% | 42,545 and 19,438 |

The books balanced in all four. But the same cluster commits 110,000 a second without the promo, and here it collapsed, with counters too. They lost one run and won the other, so **they are not yet shown to raise the ceiling.** The generator also ran 0.4 to 2.5 s late. A plain key does carry 5,000 a second with nothing unanswered ([placement](placement.md#one-hot-promo)). Finding the ceilings needs a search upwards from there, which is the same command without `--rate`.

Earlier runs shared 32 cores with a load of 94 to 125, and all four were overloaded, with requests left unanswered. They show a direction, and that the books balance.

`leaseflow bench steady --global-promo 1 --rate 40000 --seconds 6 --warm-up 3 --scale 0.005 --workers 6`, alternately:

| | Settles a second | Local workflows | Lease moves a second |
|---|---|---|---|
| `get` and `put` | 6,889 and 6,588 | 11% and 20% | 4,027 and 0 |
| `--counters` | 14,437 and 9,213 | 32% and 26% | 12,125 and 7,479 |

## What it costs

- An exact read waits for every worker that has a portion, so one paused worker delays it until failover. So does the take that finds the pool low.
- A split counter draws no work to its holder. Rides then run where they enter, and their other keys come to them.
- The counter's own key moves with each refill: ten times a second in one `hot-promo` run on four workers.
- A merge searches its keys linearly, so its cost is the square of their number. Dozens of counters, each split hundreds of ways, could pass the CPU limit in one workflow. That has not been measured.
