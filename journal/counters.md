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

A split counter is a pool, in its own key, and a portion for each worker, in a key of its own. Splitting, refilling and merging are parts of the transactions that need them. So a dead worker's portion is recovered like any key, and the lease protocol did not change. That is also why `tools/model` has no scenario for it.

A counter splits only when its uses are spread over workers ([how](#the-stall-at-scale)). A refill is a thirty-second of the pool or less, so portions shrink as the budget does. Once a refill would cover fewer than four takes the counter is merged, and only a plain number ever says "nothing left".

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

## The stall at scale

On [separate machines](separate-machines.md), runs with counters stalled for seconds, and one left 101,928 requests unanswered. We added counters, repeats and a slow network to the program that runs engines in virtual time, and it stalled too:

```sh
cargo run --release -p leaseflow-engine --example placement -- \
  steady 300 40000 12 --counters --riders 4e5 --hop-us 1500 --quorum-us 8000 --shards 15
```

**A worker got its portion by fetching the counter's own key.** At the moment of a split the key stopped drawing work, so all its users asked for it at once, and it toured them at one append a visit. A ride with a promo needed two touring keys at one worker at one time. A request that was sent twice made yet another worker fetch it. And the rides that had been waiting for the key went on waiting for it after their portion was open.

We had suspected a timer, since both real stalls began after 21 s. In virtual time they begin when a large city's counters are split, at no fixed time. We have not explained the 21 s.

Now **the key stays at home and keeps its pull**. Work from a worker with no portion is forwarded as for any hot key, and uses the pool. If that worker sends about five a second, the same transaction opens its portion, and it is told. Nothing waits for a tour, and portions are opened side by side. A refill goes the same way. The change is "engine: keep a split counter at home, and open portions there".

| In virtual time, a call taking 11 ms | Worst second's p99 before | After |
|---|---|---|
| The run above, after its first second | 3,816 ms | 84 ms |
| `wake 68 60000 18 --counters`, on the same network | 1,378 ms | 82 ms |

These runs are deterministic, so each was made once. With 300 workers, 400,000 a second and 100 µs a workflow, a cold start refuses over 1% for two seconds, while the top fee account's one worker opens portions. From the fourth second p99 is under 57 ms, and 96% of rides are local. **None of this has been repeated on separate machines yet.**

With every ride on one promo, three workers on a busy 8-core virtual machine were offered 50,000 a second, alternately. Plain keys did 28,702, 26,345 and 26,089, and counters 34,003, 33,472 and 32,116. That is the machine's limit more than the counter's. 12,000 seeds of the simulator passed, with 3,201 splits.

A counter that was also read used to be split and merged over and over. Now it is not split within 100 ms of a read, and four times as long after each split that did not last a second.

## What it costs

- An exact read waits for every worker that has a portion, so one paused worker delays it until failover. So does the take that finds the pool low.
- Such a read is forwarded to the counter's home, as for any hot key. With no id, its outcome is unknown if that worker dies.
- A worker with a portion runs its rides where they enter, so a city with several entries cannot keep its drivers in one cache. They are [let go](placement.md#which-cold-keys-to-keep) instead.
- A merge searches its keys linearly, so its cost is the square of their number. Dozens of counters, each split hundreds of ways, could pass the CPU limit in one workflow. That has not been measured.
