# A new cluster's workers warned that the store may have gone back

## How it showed

After `cluster up` with three store nodes, the workers often logged "the store is a new incarnation, and may have gone back".

## Cause

Each founder draws an [incarnation](../../docs/internals/store.md#a-store-that-goes-back), and the latest wins. A worker that had met an earlier founder rightly started afresh. Only the warning was false.

## Fix

A worker warns only if the old incarnation had shown it a view. So it still does if a founder first starts once the others are serving: that one cannot be told from a store that was created again.

## Test

`a_worker_that_met_the_first_founder_does_not_warn_that_a_new_store_went_back`, in `crates/cli/tests/end_to_end/going_back.rs`. It saw the warning. The test before it checks that a real one is still given.

## Cost

None.
