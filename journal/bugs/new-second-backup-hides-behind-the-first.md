# A backup that was added to a file was never read, and the oldest was restored in its place

## How it showed

`leaseflow backup - >> file` and `leaseflow backup - | gzip >> file.gz` exited with 0 each time. `restore --check` called the file whole, and `restore` read only the first.

## Cause

[The fix of 15](15-backup-to-a-link-or-a-pipe.md) refused a descriptor that is open on a file with data, but not if that was standard output. And nothing looked behind a backup's end.

## Fix

Standard output is refused in the same way. A pipe cannot be seen through, so `restore` also refuses a file in which another backup begins within 4 KiB of the first one's end.
Anything else may be there, as it is on a device.

## Test

Four more cases of `a_backup_reaches_whatever_its_name_stands_for_or_fails`, in `crates/cli/tests/end_to_end/backup.rs`. Without the fix each exited with 0.

## Cost

A file of several backups must be cut before any is restored.
