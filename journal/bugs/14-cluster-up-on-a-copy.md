# 14. `cluster up --dir COPY` ran, and changed, the original's data

## How it showed

An import into a copy of a stopped cluster was found in the original. `cluster down` on the copy stopped the original.

## Cause

`cluster.json` has absolute paths, which were used whichever folder it was read from.

## Fix

Opening a cluster fails unless its folder is the very one that it was made in, by device and inode, so links still work. The paths are not rewritten:
a copy has the original's id, ports and markers, so nodes of the two could join each other.

## Test

`a_copy_of_a_folder_neither_stops_nor_runs_the_original` in `crates/cli/tests/end_to_end/lifecycle.rs`. Without the fix the original's nodes were stopped.

## Cost

None
