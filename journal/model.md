# A model check of the lease protocol

## The problem

The lease protocol has no clock to hide behind, and its mistakes need a pause, a late
message and a recovery all at once. Random simulation finds those by luck. We also added
four things to the basic protocol that interact: retirement by shard, redirections,
removal of deleted keys, and shared read leases. `crates/model` checks them together,
exhaustively within small bounds.

```sh
cargo run --release -p leaseflow-model -- hold     # the whole protocol, in 17 scenarios
cargo run --release -p leaseflow-model -- break    # a shortest story for each rule left out
cargo run --release -p leaseflow-model -- explore --tenures 3 --attempts 4 --writes 1 \
    --reads 1 --handoffs 3 --evictions 1 --recoveries 1
```

## Choices

- **One check, strict serializability.** A ledger replays committed transactions in the order
  in which they ran, and compares what each read. Counting commits per key would be simpler,
  but would wrongly reject a sharer whose append lands after the holder's next write.
- **A network that keeps every message**, and may deliver any at any step. Unlike a network
  of a few slots, it puts no bound on how many late messages can conspire.
- **Budgets of events**, in several scenarios. Deliveries are unbounded.
- **Every rule can be left out, and must then break.** This is the test of the model itself:
  a scenario too small to break is too small to trust.
- **A search of our own**, in 156 lines: level by level, so that the counterexample is a
  shortest one and is the same on any number of threads. We did not measure a library.

## What it found

No violation in the whole protocol. Each of its 33 rules is needed, with shortest
counterexamples of 6 to 19 steps. Some were not in the design until we wrote the model:

| Rule | Without it |
|---|---|
| `MovedIsNotAdopted` | A hands x to B. B writes it, writes it back, forgets it and asks A again. A's redirection names B, is for the attempt in progress, and has the old value. |
| `HighestRecallIsKept` | An older recall arrives after a newer one and lowers the bar. The recalled share is then accepted. |
| `EveryShareRaisesVersion` | A second share to a listed sharer has the same stamp as the first, so the old release passes for a new one. |

Removal needs both of its rules. Without `FactNeedsRecord`, a late write-back brings a deleted
value back (17 steps). Without `NewTokenAboveRemoved`, a late *claim* makes the record again
under token 1, and the late write-back then applies over it (18 steps).

Two things are safe that might not look it. A shard may retire a tenure as soon as it has its
own part of the tail, before other shards have theirs. And a sharer may answer a recall while
its own appends are in flight.

## Bounds

The tests explore these, with budgets in `scenario.rs`. With all 33 counterexamples they took
15.0 s and 206 MiB on two cores of a shared machine.

| Scenario | States | Scenario | States |
|---|--:|---|--:|
| recovery | 8,021 | two keys | 51,889 |
| handoffs | 87,110 | two keys handoffs | 50,895 |
| three tenures | 110,972 | recalls | 75,069 |
| redirects | 144,921 | share handoffs | 221,326 |
| removal | 14,707 | share recovery | 114,984 |
| removal handoffs | 113,872 | share two keys | 221,008 |
| removal recovery | 129,004 | | |

These larger bounds were explored once each, on six threads of a busy machine. All hold.

| Tenures | Keys | Attempts | Other events | States | Seconds |
|--:|--:|--:|---|--:|--:|
| 3 | 1 | 4 | write, read, 3 handoffs, eviction, recovery | 7,118,115 | 35 |
| 3 | 1 | 4 | 2 writes, read, handoff, trim, 2 recoveries | 10,374,208 | 66 |
| 2 | 1 | 4 | write, delete, handoff, 2 releases, hint, eviction | 1,571,268 | 5 |
| 3 | 1 | 3 | write, delete, handoff, release, eviction, trim, recovery | 1,445,998 | 5 |
| 2 | 2 | 4 | 2 writes, handoff, trim, recovery | 3,305,014 | 18 |
| 2 | 2 | 4 | 2 writes, 2 shares, 2 recalls | 2,284,763 | 16 |
| 3 | 1 | 3 | write, read, handoff, 2 shares, 2 recalls | 2,572,454 | 15 |
| 2 | 1 | 4 | write, read, handoff, hint, eviction, share, recall | 2,763,211 | 14 |
| 3 | 1 | 3 | write, read, handoff, release, eviction, recovery, share, recall | 22,656,158 | 144 |

One search did not finish: three tenures, four attempts, and one each of write, delete, handoff,
release, hint, eviction and recovery. It reached a 19 GB limit on address space after 92 s,
with no violation so far.

## Forecasts

[Forecasts](new-keys.md) came later, with six more rules, whose shortest counterexamples have 10 to 20 steps.
The whole protocol holds in their scenarios: forecasts (157,316 states), forecast backup (17,259),
forecast handoffs (175,653) and forecast two keys (728,869). The model leaves out how a leader avoids wrong
forecasts, since any may be wrong, and how a shard forgets the claims that are vouched for.

## What it leaves out

- **Progress.** A key that is stuck for ever is no violation here. We know one way to get
  there: a worker that keeps a record in its own name without adopting it can never adopt
  that token.
- **Replication.** Each shard is linearizable and loses nothing.
- **The roster.** A tenure may be sealed at any step, and a new one starts empty.
- **Time in an executor.** A transaction runs and is appended in one step. The engine takes its
  reads at dispatch, and keeps the keys that it may write from moving until the append.
- **Batches.** An entry has one transaction, handoff or share. A batch is the case in which
  several entries land back to back.
- **Late acknowledgements from the store**, which are the same as a slow worker.
- **Two keys on one shard.** Their shared floor would only make new tokens higher.
- **Client ids** and counters' portions, which are ordinary keys; scans, cuts and the id window.
- **The code.** The model shares none with the engine, so only review and simulation tie them.

The ledger demands one particular serial order, which is more than strict serializability does.
So "holds" is sound, but a counterexample must be read, to see that no other order excuses it.
We read all 33, and none has such an excuse.
