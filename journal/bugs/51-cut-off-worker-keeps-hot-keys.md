# 51. With two PostgreSQL shards, a worker that was cut from the one without its journal kept its hot keys

## How it showed

Half of a hot key's requests failed, at every worker, for as long as the cut lasted.

## Cause

Requests go to a hot key's holder, which must claim each one's id. Only stalled appends made a worker give anything up, and this one could still append and renew.

## Fix

A worker whose claims at some shard have gone unanswered for 2 s sheds its hot keys, as one that is stopping does. Its messages say so, and it is offered none until that shard answers.

It cannot tell a cut from a shard that is down for all, so fencing it would be wrong. At first it shed its keys regardless, and that made a new bug: in such an outage, a hot key whose
record was in that shard served nobody while each worker in turn tried to claim it, for 2.5 s each. Now it has two others read the keys that it cannot claim, and sheds only to one that could.

## Test

`a_worker_whose_claims_go_unanswered_gives_up_its_hot_keys_until_they_are` in `crates/engine/src/scripts/placement.rs`. Without the fix the other workers' requests with ids were never answered.
`a_shard_that_is_down_for_all_neither_stops_a_hot_key_nor_moves_it`, beside it, failed with the first fix alone.

## Cost

Two more kinds of message between workers. A cut lasts about 3 s before the keys leave.
