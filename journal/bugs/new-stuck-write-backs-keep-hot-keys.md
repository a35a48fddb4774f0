# A worker that could not write back to one shard kept its hot keys, and turned their work away

A sibling of [bug 51](51-cut-off-worker-keeps-hot-keys.md).

## How it showed

Three PostgreSQL shards, and a hot key whose workflow also rewrote one of 300 values of 60 KB, with no ids. Its holder was cut from one shard.
A third of the requests were refused as `unavailable`, at every worker, for as long as the cut lasted.

## Cause

Only unanswered claims made a worker shed its hot keys. This one had all the keys in its cache. Once its write-backs had [reached their bound](38-one-record-group-stops-every-key.md)
it turned that shard's work away, so it never made a claim.

## Fix

While it turns work away for a stuck group, a worker counts as cut off from it. It has others read a key that the group lacks, and sheds only to one that could.
Refusals now end within five seconds of the cut.

## Test

`a_worker_that_turns_work_away_for_its_write_backs_gives_up_its_hot_keys`, in `crates/engine/src/scripts/placement.rs`. Without the fix the others' requests were still
turned away after 8 s. `write_backs_that_are_stuck_for_all_move_no_hot_key` is beside it.

## Cost

Such a worker is offered no hot keys until that group takes a write-back.
