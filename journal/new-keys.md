# One quorum write for new and cold keys

## The problem

Every settle has a new id and a new receipt, and at full scale most riders are cold. Each such
key had to be claimed before the workflow ran, and a claim is a quorum write. So a settle
waited for two in series, however well its other keys were cached. With a handoff it was three:
the claim that found the holder, the holder's append, and its own.

`leaseflow bench transfer` showed the steps, one request at a time on an idle 32-core machine:
p50 was 1.10 ms with the key cached, 1.85 ms with a claim, and 2.78 ms with a handoff.

No setting helped. Each of these is one five-second run at 30,000 a second on 32 cores with 4
workers, where the usual settings gave a p50 of 7.6 to 9.0 ms, and a p99 of 17 to 22.

| Change | p50 ms | p99 ms |
|---|---|---|
| One append and one claim in flight, not two | 8.7 | 21 |
| Four of each | 7.2 | 18 |
| Small write-backs every 10 ms | 8.8 | 19 |
| One journal group and one record group | 15.6 | 36 |
| Every idle core kept spinning, in case waking was the cost | 19.2 | 41 |
| The store's files in memory, as a diagnosis only | 4.4 | 11.6 |

## Options

The first three were ruled out on paper.

| Option | Why not |
|---|---|
| Leases on ranges of unborn keys | Ids are random and global, so an id's range belongs to a random worker, and its receipt's to another. That trades a claim for two handoffs, and does nothing for cold keys. |
| Run as if new keys were absent, and claim beside the append | The next batch runs on this one's results, so every duplicate id would undo a chain of workflows. A cold key's value cannot be guessed at all. |
| Answer a claim from memory, and have a new leader wait until every tenure has restated its claims | Recovery would have to *create* records, which is what brings deleted keys back. And a store failover would wait for the slowest worker: a whole lease, if one is paused. |

Chosen: the leader's early answer is a **forecast**, which promises nothing. It resembles
CockroachDB's parallel commits.

1. The leader reads a claim's rows as soon as it arrives, and says what it will give.
2. The worker adopts the free keys, runs, and appends. The entry names each such key, with
   its claim's number and its stamp, as a **premise**. If a key has a holder, the worker asks
   that at once: a lead never needed to be linearizable.
3. The claim and the append become durable side by side. Nothing leaves the worker until both
   have, since "durable" now means appended and confirmed.
4. The shard keeps what each tenure's latest claims gave, until a later claim vouches for them.
5. Recovery **audits** the premises that the journal leaves in doubt, which also closes the tenure
   at those shards. It keeps the entries before the first that is unmet.

A new leader waits for nobody. The claim is just sent to it again, and nearly always gives the
same stamps. If it does not, the worker ends its tenure, and its clients retry by id.

## What changed while building it

**The shard knows nothing of forecasts.** The plan was for it to count the claims that were applied
"as forecast". But a client resends a claim to the next leader by itself, and that leader makes
a forecast of its own, which the worker may never have seen. So the shard records only what it
really gave, and the entry says what it needed. Then no forecast can do harm, from however stale a
leader, and the care that a leader takes is only for speed.

**Stamps, not digests.** A stamp names one state of a key, so it is an exact test, and a key
that was taken, used and freed in between fails it.

**The token floor had to lag.** A new record started above every token that its shard had removed.
Each aborted settle removes a receipt, so the floor would have moved between most forecasts and their
claims, with no failover at all. The shard now remembers its last 8,192 removals one by one, and
folds them into the floor together. A leader forecasts no new record while a fold may be ahead of it.

**Write-backs need no tracking.** A free record is its key's latest state, so only another claim can
change it. The leader counts just the keys of unapplied claims, and how many removals are
pending. A random test found the one gap in that, after 66,868 requests: behind an unapplied
`ForgetIds`, an ordinary write-back of an id becomes a removal.

**What was unmet outlives retirement.** A slow recoverer may audit a shard that a quick one has
retired, while another shard still lacks its share of the tail. Both must stop at the same entry. Keeping
the few unmet premises for ever does that, and needs no second phase.

**Premises go with their keys.** A shard may be spread over several groups, and one claim cut between
them. So a premise is about one key, an audit is routed like a write-back, and a group that adopts
keys inherits all that their former group knew of premises.

**Other readers of journals.** A backup audits too, without closing. The route that shows a lease looks in
journals only to name a key's holder, and takes premises on trust. The taker of a lost grant reads no journal.

## What it costs

- **A record group that is down now stops more than its own keys.** A worker with an unconfirmed premise
  there can answer nothing, and cannot be recovered, until the group is back. For an election that is half a
  second, as when its journal's leader is lost. For a group that has lost its majority it has no bound.
  Any commit that spans shards has this doubt. Recovery asks only the shards that are in doubt.
- **A failover can end a tenure**, if two workers wanted one free key just then, or if the floor rose.
- A worker's answers wait for all its earlier premises, even those of workflows whose keys were all cached.
- An entry carries each forecast key's name a second time.

## How it is checked

The [model](model.md) has four more scenarios and six more rules, each of which breaks it when left out.
The simulator gives forecasts, loses them, and loses their leaders, so that some are wrong.
Besides a short script, the simulator catches each of seven [planted bugs](../tools/planted/bugs.toml).

Three sweeps of the simulator were made as the code around this changed, 120,000 seeds in all. None broke
a promise of safety. Two seeds failed on progress: 9765 in the first, and 147574 in the third. In both, a backlog
was still being worked through when time ran out. Whether forecasts made that likelier was not settled.

A review then noticed that no simulated forecast was older than its claim, as a deposed leader's can be. Now some
are. 20,000 seeds, with 501,968 such forecasts, all passed. A [random test](../crates/machines/tests/machines/inheritance.rs)
also vouches, audits and retires while keys move to a new group.

`leaseflow verify` kept every promise in two runs at 1,500 jobs a second on an 8-core virtual machine, across 38
faults, most of them at store leaders. After a killed leader the longest wait was 0.49 to 0.55 s. The worst case
is a leader that workers can reach and its followers cannot, since it forecasts for up to 150 ms in vain:
there the longest wait was 0.64 to 1.09 s.

## Figures

All are from one 8-core virtual machine, with two workers and three store nodes. The program with forecasts
alternated with the same program without them, three times, and the runs are given in order.

`bench transfer` sends one request at a time. One that needs a claim waited 1.74 to 1.84 times as long as one
that needs only its append, and now waits 1.17 to 1.26 times as long.

| The key is | p50 ms before | p50 ms after |
|---|---|---|
| Cached | 1.25, 1.27, 1.28 | 1.00, 1.36, 1.49 |
| Claimed | 2.29, 2.21, 2.35 | 1.26, 1.62, 1.74 |
| Handed over | 3.39, 3.02, 3.31 | 2.13, 2.75, 3.17 |

`bench steady`, five seconds a run:

| Settles a second | p50 ms before | p50 ms after | p99 ms before | p99 ms after |
|--:|---|---|---|---|
| 200 | 3.15, 3.33, 4.06 | 2.45, 2.59, 2.75 | 5.66, 7.71, 15.6 | 5.18, 5.09, 7.90 |
| 5,000 | 7.49, 8.06, 9.15 | 5.76, 7.23, 8.03 | 20.5, 20.0, 21.5 | 16.5, 17.3, 19.2 |
| 15,000 | 10.6, 15.0, 16.1 | 9.54, 16.1, 15.1 | 31.7, 50.2, 96.3 | 61.7, 71.2, 93.7 |

At 15,000 a second, a settle took 116 to 125 µs of the workers' CPU before and 122 to 131 after, and 198 to
210 µs of the store's before and 198 to 219 after.

That machine syncs in under 0.2 ms, and at 15,000 a second five of its cores are busy. So its waits are mostly for
threads to wake, and at that rate forecasts gained nothing. They should gain more where a quorum write is
dearer, which was not measured. Nor were rates from 30,000 up: the 32-core machine was too busy.

An earlier two rounds of `steady` told the same story. Four claims in flight to a shard, rather than two, made no clear difference in two runs at each of three rates.
