# 17. The only replica deleted its own table if the file `adopted` was missing

## How it showed

After a copy that skipped empty files, a node deleted its table, and only then found that its log needed it.

## Cause

Opening a table first deleted every folder without that file, as the remains of a snapshot. Closing a table did the same.

## Fix

Opening deletes nothing. The other folders go only once the replica has found that its log goes on from the table. If no table is
marked and the log cannot make it again, that is damage: the error names the file, and the node starts once it has been put back.
A table that was ever in use is deleted at its close only if a later one has been adopted. The file is no longer empty.

## Test

In `crates/store-node/src/folder/only_copy.rs`, `a_table_that_has_lost_its_mark_is_left_as_it_is` and
`opening_a_table_deletes_no_other` both failed without the fix, on a folder that was gone.

## Cost

None.
