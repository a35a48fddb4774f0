# A dead worker's keys waited for every group of their shard

## How it showed

On real processes, two shards were spread over eight groups, and four of those were out. A worker that held 240 keys was killed. No other worker could read any of them, nor could a new one.
Now both read and write 134, which is about half, with every acknowledged write.

## Cause

Recovery retired a tenure at a whole shard, once all of that had its write-backs. Meanwhile queues avoided the whole shard.

## Fix

[Recovery](../../crates/engine/src/recovery/redo.rs) writes back by group. While a split shard is slow, it sends that `RetireSlots` now and then, with the slots for which no write-back is still unanswered.
[The router](../../crates/store/src/client/router/mod.rs) then sends a plain `Retire` to each group that has [nothing else at stake](../../crates/store/src/control/splits/key_range.rs).
So rule 4 holds for each group, as it did for each shard. Queues avoid only the groups that are out.

- The slots come from the calls themselves, so a worker's belief about groups plays no part in what is correct.
- A group's slots at stake only get fewer, so an old key range is enough to decide.
- Nothing waits for this. The journal is still trimmed only once every shard has retired the tenure as a whole.

## What is left

A page takes its parent's retirements along. So until a parent has dropped its copies of a child's rows, it has that child's slots at stake too. That lasts until every replica of the child is full.
If the child is out by then, and a worker dies with writes for it, that worker's keys in the parent wait too, and so may events and timers. Nothing is lost.
`a_parent_frees_a_dead_tenures_keys_while_a_child_that_it_is_filling_is_out` shows it.

Counting only the parent's own range was tried. It frees those keys, but the child then inherits the retirement, and frees keys whose writes it lacks. The last two tests below caught that.
A parent would need a second set of retired tenures, which no child inherits. That was [built, and taken out again](r2-50-parent-waits-for-its-child.md).

## Test

`a_dead_workers_keys_do_not_wait_for_another_group_of_their_shard` was expected to fail. `a_recovery_that_hears_of_a_split_late_still_frees_the_other_group`,
`a_topic_whose_index_a_dead_worker_held_does_not_wait_for_another_group_of_its_shard` and `either_group_frees_a_dead_tenures_keys_while_the_other_is_out` also fail without the fix.

The simulator checks that each `RetireSlots` is true, though its store frees nothing for one. Safety is also guarded by `no_group_frees_a_dead_workers_keys_before_it_has_their_writes`,
`a_page_that_is_sent_again_frees_no_slot_that_was_not_retired` and `seeded_spreading_never_frees_a_slot_that_was_not_retired`.

On seven store processes, `outside-check` and `leaseflow verify` found nothing in 36 outages of some record groups, half of them amid a spread. In each a worker was killed or paused, and often a second.
With a router that retires at every group, whatever is at stake, `outside-check` found two writes over one version within six.

## Cost

While a recovery waits for a split shard, each of that shard's groups logs an entry or two for it every two seconds, and more often at first.
In the case that is left, queues no longer avoid the parent, so a step that needs one of the dead worker's keys there waits until it times out.
No format changes: `RetireSlots` never leaves the client.
