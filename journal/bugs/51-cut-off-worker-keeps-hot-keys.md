# 51. With two PostgreSQL shards, a worker that was cut from the one without its journal kept its hot keys

## How it showed

Half of a hot key's requests failed, at every worker, for as long as the cut lasted.

## Cause

Requests go to a hot key's holder, which must claim each one's id. Only stalled appends made a worker give anything up, and this one could still append and renew.

## Fix

A worker whose claims at some shard have gone unanswered for 2 s sheds its hot keys, as one that is stopping does. Its messages say so, and it is offered none until that shard answers.

Fencing it would be wrong. It cannot tell a cut from a shard that is down for all, and the others cannot either, since they claim nothing for work that they forward. In such an outage every holder would be fenced in turn.

## Test

`a_worker_whose_claims_go_unanswered_gives_up_its_hot_keys_until_they_are` in `crates/engine/src/scripts/placement.rs`. Without the fix the other workers' requests with ids were never answered.

## Cost

While a shard is down for all, hot keys move from worker to worker until each has found that out.
