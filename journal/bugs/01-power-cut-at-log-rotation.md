# 01. A power cut while the log reused a file made healthy nodes discard their data

## How it showed

With the power cut just after a log file's header was written, nodes reported damage and set their data aside. Replicas log the
same entries, so they change files together, and up to all three did. `status` then advised creating the cluster.

## Cause

raft-engine renames its oldest file, writes a header, syncs the file, and only then syncs the folder. Our direct writer pads the
header with zeros, over the first batch. If the rename was lost, an older file had a hole, which is damage.

## Fix

`FailStop::rename` syncs the folder before it returns. Three more names were never synced, and now are: a log's first files, whatever
a killed process left in the log's folder, and a node's own folder with any above it that it had to make.

A node that waits because most replicas are empty now names the folders that it set aside, and does not advise creating anything.

## Test

In `crates/store-node/src/folder/power_cuts.rs`, `a_log_file_is_written_over_only_once_its_new_name_is_durable` failed with
"may get its old name back", and `every_folder_that_leads_to_a_new_log_is_synced` failed at `log/journals`.
`nodes_that_wait_point_to_the_data_that_they_set_aside` in `crates/store-node/tests/store/disks.rs` failed on advice that named no folder.

## Cost

One more sync of a folder for each 32 MiB of log.
