# A deposed leader had its successor apply an entry that it lacked

## How it showed

An independent check of [a recovery command](r2-27-moved-replica-cannot-be-put-back.md#what-was-tried) hung the cluster in 6 runs of about 25. A leader reported entry 38 as applied, in a log of 21, and answered nothing.
The command is not needed. It is enough that a leader is elected without a committed entry, after disks have gone back, while the old leader still runs.

## Cause

It is [an earlier bug](r2-26-sound-replica-is-stopped-as-forked.md) by another route. After every append, even one whose vote it refuses, openraft commits up to the lesser of its log's end and the last commit that it has heard of.
Ids are ordered by term first, so until a new leader has committed an entry of its own, any entry of the old term seems to be in its log.

## Fix

A request from a leader that this replica has voted past [never reaches openraft](../../crates/store/src/raft/peer/validator.rs). The replica answers with its own vote, as openraft would have.

Only taking the commit out of such a request would be too little. The replica may have heard of it while it still followed, and any request then has it applied.

## Test

`a_deposed_leader_cannot_have_its_successor_apply_an_entry_that_it_lacks` has both cases, and each fails without the fix. The planted bug is `heed-a-deposed-leader`.

## Cost

One more look at the log's header for each request. No format changes.
