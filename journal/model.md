# A model check of the lease protocol

## The problem

The lease protocol has no clock to hide behind, and its mistakes need a pause, a late
message and a recovery all at once. Random simulation finds those by luck. We also added
four things to the basic protocol that interact: retirement by shard, redirections,
removal of deleted keys, and shared read leases. `tools/model` checks them together,
exhaustively within small bounds.

```sh
cargo run --release -p leaseflow-model -- leases hold    # the whole protocol, in 13 scenarios
cargo run --release -p leaseflow-model -- leases break   # a shortest story for each rule left out
cargo run --release -p leaseflow-model -- leases explore --tenures 3 --attempts 4 --writes 1 \
    --reads 1 --handoffs 3 --evictions 1 --recoveries 1
cargo run --release -p leaseflow-model -- soft hold      # the same three, for soft claims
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

## Soft claims

Soft claims have a model of their own, `soft`, on the same search. To add leaders, tables and
clients to the first would have multiplied its states by those of a failover, for rules that do not
interact: a soft grant is never wrong, so the engine cannot tell it from a durable one. It has one key,
up to three tenures and three leaders. With no ledger, it asks of every state that at most one
holder could commit, and that it, any sharer, and a record that is written back have the last value.

The ten rules make 40 conditions. Each is needed, with shortest counterexamples of 7 to 24 steps.
The design's own prototype had 29. We added merge operands, rows read ahead of a claim, the numbering
of grants, replicas that compact at different times, a deposed leader that goes on applying, and
a child group that is born some time before it gets the key.

**That found one hole**, in 15 steps. A parent proposes a floor, a child is born with the old one,
and the proposal is applied. The parent drops a tombstone, and the page moves without it. A late
write-back then brings the deleted value back at the child. So it is not enough that the parent stops
*proposing* floors: it must ignore one that is *applied* during a split (`FloorAwaitsSplit`). The
child may raise its own.

Three more were true of the design, but easy to get wrong in code:

| Condition | Without it |
|---|---|
| `EitherOperandMayCreate` | A key's first fact and a later one are merged after the floor has passed their token. The newer wins, with its own bit, and the record is never made. |
| `CompactionUsesSavedFloor` | A late, old fact waits in the buffer while the floor rises. The tombstone under it is dropped, and it shows through. |
| `FloorIsReadAfterRow` | A claim judges its lead by the floor from before a tombstone was dropped, and is granted the deleted value. |

The last condition, `SavedOperandIsForgotten`, was added after [the store's simulation](simulation.md#soft-claims)
had found the code breaking it. A model checks only the design that one thought of writing down.

| Scenario | States | Scenario | States |
|---|--:|---|--:|
| failover | 177,723 | removal failover | 1,016,964 |
| two failovers | 913,648 | id window | 206,925 |
| dismissal | 256,653 | operands | 510,593 |
| recovery | 2,356,550 | stale rows | 364,459 |
| shares | 615,408 | transfer | 119,233 |
| removal | 369,695 | split | 711,295 |

A state takes about 11 µs. With all the counterexamples, both models took 3 minutes of processor time
on a machine that eight other builds shared. Progress, timing, several keys and backups are left to
[the simulator](simulation.md).

## What the first model leaves out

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
