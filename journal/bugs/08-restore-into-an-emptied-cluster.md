# 08. `restore` accepted a used cluster whose keys had been deleted

## How it showed

After every key was erased, a restore exited with 0. The cluster's later outcomes stayed, so a retry was told `committed` with no effect, and a restored
timer never ran.

## Cause

It looked only for users' keys.

## Fix

It reads a snapshot of the cluster, as a backup would, and refuses at the first key, id, event or timer. It no longer makes ids of its own: see
[09](09-abandoned-restore.md).

## Test

`a_used_cluster_is_refused_though_it_has_no_keys_left` in `crates/cli/tests/end_to_end/restore.rs`. Without the fix the restore exited with 0.

## Cost

A restore takes a turn among the cluster's backups and exports.
