# T1. Forgotten ids kept their disk on a quiet store, so a test failed at random

## How it showed

`every_replica_shrinks_to_the_ids_that_are_kept` failed 13 times of 13 alone on a quiet machine, and 3 of 17 among other tests.

## Cause

Two, both in the product.

- Forgetting asked for one merge, at once. But a row may be dropped only once the floor has passed it, which takes up to a second.
- Only a checkpoint tells a table to drop rows, and none was made unless some entry was unsaved. A checkpoint could save a
  `ForgetIds` after it had looked for obsolete rows. A restart or an installed snapshot left the same state.

## Fix

The applier notes which floor a forgetting needs, and asks for the merge when the floor gets there. It is still one merge for each
forgetting. A replica with rows to drop makes a checkpoint even if every entry has been saved.

## Test

The test above is unchanged. `forgotten_ids_are_merged_away_once_the_floor_has_passed_them` in `crates/store-node/src/table/replica_tests.rs`
failed with "nothing asks for the merge that can drop it". `a_merge_that_is_owed_is_asked_for_though_every_entry_has_been_saved` in
`crates/store/src/simulation/scripts.rs` found that none was asked for.

## Cost

None.
