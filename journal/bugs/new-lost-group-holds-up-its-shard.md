# A record group with no majority held up the other groups of its shard

## How it showed

After `stores spread`, a shard has several groups. With one of them out, events in the others waited. In scripts, so did claims of ordinary keys, and writes were turned away.
On real processes, with four of eight groups out, 13 topics whose indexes were sound got 67 to 83 of their 100 events in 27 s. Now they get all.

## Cause

A worker knew only of shards. It put keys of both groups in one claim or write-back, which failed as a whole, and [queues avoided](new-lost-group-stalls-queues.md) the whole shard.

## Fix

The store's client tells the worker [which group has each slot](../../crates/protocol/src/store/groups.rs). Claims, write-backs, their retries, and what is stuck or lost now go by group.
That is only a hint: calls still name shards, and the store still decides who has a key.

- When a worker hears of a split, what is waiting stays with its old group. A key of the new one is not forgotten until that is written back.
  A first version lowered that mark for the whole shard, and the simulator found a key that was then never forgotten.
  A [carry](38-one-record-group-stops-every-key.md) that is under way is given up.
- A queue's key always has four spares. With fewer than four shards, each is in a quarter of the slots, so that a split parts them.

The groups that were split from the lost one were [out of a new worker's reach](new-lost-parent-hides-its-children.md).
A dead worker's keys [were freed a shard at a time](new-dead-workers-keys-wait-for-their-shard.md), which is fixed in part.

## Test

`events_do_not_wait_for_another_group_of_their_shard` now tells the workers of its split, as the store does, and is otherwise as it was.
It failed without the fix, as did `a_topic_goes_on_whichever_other_group_of_a_split_store_is_lost`, `claims_do_not_wait_for_another_group_of_their_shard` and `writes_are_not_turned_away_for_another_group_of_their_shard`.
`a_key_is_not_forgotten_while_its_old_group_has_its_write_back` guards the change of groups. On two seeds in five, the simulator's workers hear of splits at any time, and it loses one group alone.

## Cost

Calls to a split shard are batched by group, where the client used to cut them up. With fewer than four shards, acknowledging a chunk that is gone takes four more claims, as it does with more,
and the oldest worker reads as many records as it does with more. This came with store format 18, schema 12 and peer protocol 12.
