# A backup that was taken during a restore had part of the data, and replaced a whole one

## How it showed

A restore was killed after its keys. `leaseflow backup` then saved those, with no ids and no code, over the file that was being restored, and exited with 0.

## Cause

Only `restore` looked at [the mark](09-abandoned-restore.md) that says how far it has got.

## Fix

A worker reads the mark in the backup's own snapshot, and refuses while the restore is open. Every batch changes the mark, so a snapshot with one batch has it.
If the store is too slow to tell before the answer must begin, the stream breaks off.

Some restores can never end: the cluster was used meanwhile, or the file is lost. `restore --abandon` closes the mark for good, and a run that is still going
loads nothing more. Nothing does that by itself, since only an operator knows that the rest is not wanted.

An export is not refused. Like any read it says what the cluster holds, it replaces no file, and it is how one sees what a restore has left.

## Test

`no_backup_is_taken_of_half_a_restore_unless_that_is_given_up` in `crates/cli/tests/end_to_end/restore.rs`, and
`a_backup_of_an_open_restore_breaks_off_if_the_store_was_too_slow_to_refuse_it` in `crates/worker/tests/worker/http.rs`. Without the fix each backup succeeded.

## Cost

One more read for each backup, and one more stage in the mark. A cluster that is put to use with a restore unfinished has no backups until that is ended or abandoned.
