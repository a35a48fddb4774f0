# An older log file that was cut between two batches looked whole

## How it showed

With a log file other than the newest cut back to its header, the log opened with no complaint. A group that had written nothing since went back
to its writes before that file. On the only replica that loses acknowledged commits.

## Cause

raft-engine ends a closed file at its last batch, and nothing said where that was. A later entry of the same group shows a hole, but an idle group has none.

## Fix

A log's `extents` also have the size of its closed files together. If they come to less, that is damage, and nothing is changed.

## Test

`an_older_file_that_is_cut_between_two_batches_is_damage`, in `crates/store-node/src/folder/log_faults.rs`, failed with "cut at 69".

## Cost

`extents` have a new field.
