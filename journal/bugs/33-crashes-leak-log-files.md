# 33. Crashes leaked log files for ever

## How it showed

After a few crashes under load, one group's log took over 600 MiB, and neither a rest nor a clean restart gave that back.

## Cause

raft-engine keeps the oldest purged files under their names, to use again, and deletes later ones. After a crash it passes over all
files before that gap, and nothing deletes them.

## Fix

A gap can also be a lost file, so it proves nothing. Before any file is deleted or renamed, the log's `extents`
([bug 3](03-damaged-log-is-cut.md)) durably say which file is the first that is needed. An opening deletes those before it. A gap after
it is damage, and then nothing is deleted.

## Test

In `crates/store-node/src/folder/log_faults.rs`, `files_that_were_spare_at_a_crash_are_not_kept_for_ever` failed with "the files
before the gap are left". `a_missing_file_is_damage_and_costs_no_other_file` covers the other kind of gap.

## Cost

One small sync for each file that is purged.
