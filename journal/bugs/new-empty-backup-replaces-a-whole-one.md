# A backup of a cluster that was waiting for its restore replaced the whole one

## How it showed

A new cluster was started in place of a lost one. Before the restore began, `leaseflow backup` saved 0 keys over the only backup, as a nightly job would, and exited with 0.

## Cause

[The mark that refuses a backup](new-backup-of-half-a-restore.md) is made by the restore's first step. Until then the cluster is like any other that is empty.

## Fix

A backup with no key, id, event or timer does not replace one that has any, or that has code which it lacks, or that is damaged or in another format. The command fails, and leaves the file alone.
It is still saved under a new name, over one that is as empty, and to a pipe, so a job can be set up before the cluster is used.

At first one id or key made a cluster count as in use. But clients that come too soon leave both: a cancel or an abort records an id. So a backup also does not replace one with
over ten times its keys. One that has no keys is judged by its ids, unless the cluster has an id window. One with no key does not replace one that cannot be read, or that has code which it lacks.

Nothing in a backup says which cluster it is of, and a new cluster may have the old one's id. So a cluster that clients have filled to a tenth is in use, and its backup replaces any.
Events and timers are not counted, since they drain. A shell's `>` replaces the file before the command has begun.

## Test

`a_backup_of_a_cluster_that_awaits_its_restore_replaces_none_that_has_more`, in `crates/cli/tests/end_to_end/restore.rs`. Without the fix the backup succeeded.
So it did in `nor_does_it_once_a_few_clients_have_come_too_soon`, with the first fix alone.

## Cost

If a cluster has really lost nine tenths of its keys since its last backup, that must be moved away once. That holds for a tiny one too, as when its only key was deleted. A backup that replaces another reads that one too, so it must be readable. With a million keys, that was lost in the noise: 1.1 to 1.3 s, as before.
