# A node that was replaced while it was down erased the only copy of a write

## How it showed

By reading, and then in the simulation. Node 1 is [put back with its marker](new-marker-as-old-as-its-disk.md) while node 0, which alone has a write, is down. Node 0 is replaced.
When it came back it served nothing, and at its next start it erased every replica. Nobody was told of the loss, and `stores remove` had said that it "has none".
The fault model told operators not to do this. A store that heals would do it by itself, after five minutes.

## Cause

Every check for a fork was on a leader's connection to a follower. No leader dials a node that has left.

## Fix

- A replica that has moved away [asks a member](../../crates/store/src/rollback/forks/departure.rs) for what a snapshot would have shown it: the changes of leader, the notes of absence, and also the digests of its own last entries.
  The member must have applied the move. Only applied entries are compared, so it need not lead.
- If that shows a fork, the replica stops like any other, and workers start afresh. If not, it is [closed and erased](../../crates/store/src/host/departures.rs), with no restart.
- Replicas that missed their moves are erased together or not at all. One group of a history is no use without the rest.
- A table used to drop a node's digests as it left. It now keeps those of the last eight, at up to 20 KB each.
- A leader logs a lagging voter's absence before it leaves that voter out. An idle group could otherwise move within one round of the roll call.
- Erasing drops the vote first, so a start can tell a half-erased replica from one that awaits comparison.

Before cluster version 22 there is nobody to ask. A replica is then erased only if its own log shows it leaving.

| Option | Why not |
|---|---|
| Keep such replicas until an operator speaks | Every node that returned would need a person, and have no room for its share. |
| Make it a learner again, so that a leader compares it | That sends a whole snapshot to learn one bit. |
| Save that it was compared, and erase at the next start | A node that gave up half its replicas would keep their disk and memory for months. |

## Test

In `simulation/departures.rs`. Without the comparison, `a_replaced_node_with_the_only_copy_of_a_write_keeps_all_its_data_and_says_so` finds the logs erased.
Without the digests, so does `a_replaced_node_is_compared_though_both_histories_have_the_same_ids`.

## What is left

The limits of [a snapshot's comparison](new-fork-in-a-dropped-log.md#what-is-left) hold here too, without the help of a leader's memory. So does its reach of 1,024 changes of leader.
Both [have since been mended](r2-27-replaced-node-erases-the-only-copy.md).

## Cost

A claim takes one more uncontended read lock to find its replica.
