# A backup of a cluster that was waiting for its restore replaced the whole one

## How it showed

A new cluster was started in place of a lost one. Before the restore began, `leaseflow backup` saved 0 keys over the only backup, as a nightly job would, and exited with 0.

## Cause

[The mark that refuses a backup](new-backup-of-half-a-restore.md) is made by the restore's first step. Until then the cluster is like any other that is empty.

## Fix

A backup with no key, id, event or timer does not replace one that has any, or that has code which it lacks, or that is damaged or in another format. The command fails, and leaves the file alone.
It is still saved under a new name, over one that is as empty, and to a pipe, so a job can be set up before the cluster is used.

A cluster that a client has written to is in use, and its backup replaces any. So does a shell's `>`, before the command has begun.

## Test

`a_backup_of_a_cluster_that_awaits_its_restore_replaces_none_that_has_more`, in `crates/cli/tests/end_to_end/restore.rs`. Without the fix the backup succeeded.

## Cost

If a cluster has really been emptied, of ids too, its last backup must be moved away once.
