# 09. An abandoned restore turned its guard off for good, and later overwrote a live cluster

## How it showed

A restore from a named pipe failed before it wrote a key. Another backup was restored, and the cluster served. The first was then tried again, and took a
wallet of 300 back to 100.

## Cause

The check for data was skipped for any backup whose start was marked, and each backup had a mark of its own that never ended. A pipe was read twice.

## Fix

A cluster has one mark, which names the backup, the stage and the batches that are loaded. Each batch checks and changes it in its own transaction,
and is refused if it would overwrite a key or an id. Another backup may take the mark only while nothing is loaded.

No workflow pays for noticing that the cluster was put to use. Instead, a restore that goes on while keys or ids are missing compares a snapshot of the
cluster with the batches that it has loaded, by the sums of their hashes, and refuses on any difference. Later stages only add markers, events and
timers, and leave newer code alone. Any file that is not a regular one is copied first, and a regular one stays open, since a new backup may take its name.

## Test

`an_abandoned_restore_does_not_go_on_once_its_cluster_has_been_used` and `a_restore_that_wakes_in_a_cluster_in_use_overwrites_nothing` in `crates/cli/tests/end_to_end/restore.rs`.
Without the fix each found 100 in place of 300. `a_backup_is_restored_from_a_pipe_that_is_named` failed too.

## Cost

Going on with a restore reads the cluster, and the file once more. The batched protocol's operation 6, which only this command sends, has changed, so
restore with the cluster's own version. The backup's format is the same.
