# An id window never forgot an id that a dead worker had held or shared

## How it showed

From reading [the journal](../id-window.md), and then in the stores' contract. The other leak that it named, after a late cancel, went with [bug 4](04-timer-id-runs-twice.md).

## Cause

PostgreSQL forgot only ids whose record named nobody. Our own store passed over a retired holder, but not over retired sharers.

## Fix

In both, a retired tenure neither holds nor shares an id.

## Test

`the_dead_keep_no_id_from_being_forgotten`, in `tools/contract/src/records.rs`, which every store runs. On PostgreSQL without the fix, the ids were still there.

## Cost

PostgreSQL's schema has changed. A live sharer would still keep an id, but no worker shares one, since an id is never hot.
`an_id_is_never_shared_however_often_it_is_replayed`, in `crates/engine/src/scripts/id_window.rs`, keeps it so.
