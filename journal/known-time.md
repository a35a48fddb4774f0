# Nothing is done by a time that is not known

## The problem

An independent check moved a worker's steady clock as well as its wall clock, and found nine ways in which one machine decided the time. Each part had its own idea of when an estimate was good enough: deadlines within a minute, a reading under a second old, two addresses, several nodes.

## The rule

It is in [`relay/timekeeping.rs`](../crates/engine/src/relay/timekeeping.rs). An estimate only says when to look. Things end by a reading's own lower bound, and begin by a reading that follows their request. What lies between the bounds is `unavailable`, and a machine has one vote.

The costs below are reasoned, and not measured. A commit with no deadline or timer pays two comparisons.

## Distant deadlines

| Option | Verdict |
|---|---|
| End every tenure after a long gap in the store's time | Not built. The meta shard learns of the gap from the paused worker's next renewal, and its next append may come first. |
| Have each append carry a time after which the journal refuses it | Not built. It is on the path of every commit, in both stores, and goes by one node's clock. |
| Wait for distant deadlines only while no other machine has a worker | Not built. A life would still be short by a pause that ends no tenure, and it is one more special case. |
| Wait for a reading whatever the deadline | Chosen. A payment that keeps a receipt for 90 days runs twice, waits for a commit of the meta shard, and stops while that is out. |

## Timers and leases

Reading the time before each look at an index would make every idle consumer a load on the meta shard. So the look goes by the estimate, and a reading is taken only if it finds something. Callers on one worker share the reading that is out. Readings are ordered by a count, since the steady clock cannot say which side of a pause one is on.

## Machines

| Question | Chosen | Why not otherwise |
|---|---|---|
| How does a worker's boot id travel? | With its time | In its profile, a tenure from before the upgrade would lack one until it began again. |
| When are two boot ids two machines? | Once each was heard between two words of the other | A reboot gives a new one. |
| And while all workers have one boot id? | Addresses count, as before | Machines that are cloned while running share a boot id, and have clocks of their own. It only ever adds a wait. |
| How does a store node's travel? | In the padding of its answers to probes | A new field would need a second layout until the upgrade is finalized. |
| When do store nodes outvote a worker? | If no machine has most of those that are heard | Giving each machine one vote in the store's own median would stop its time when two of three nodes share a machine and the third is down. |

## What is left

A machine that is paused with every clock that it can hear, and a cluster that has one machine. A sandbox with a kernel of its own has its own boot id, and passes for a machine.

The membership service counts the workers' times on by its logical clock, which follows a leap of the store's for up to 250 ms. So a leap of under 0.4 s, of both clocks of a machine with a worker and the store, looks like agreement until another worker is next heard. The simulation found this, and also that a longer leap got into a reading through the last one, which is mended.
