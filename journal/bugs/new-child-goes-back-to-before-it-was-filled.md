# A group that goes back to before a spread filled it loses keys of any age

It is still open.

## How it showed

The runbook said that a group which goes on without most of its disks may lose its last writes. But the last writes of a new group are the pages that
its parent handed it, and those have keys that were committed long before.

## Cause

A parent drops its copies once a majority of the child has them. From then on the child's disks are the only ones with those keys.

## What is left

If the disks that remain are from before that, no disk has the keys. The parent could keep them until every replica of the child had them. That would
cover a survivor that was only behind, but not an old copy of a disk, and one slow node would stall a spread. It was not tried. To keep them for ever would
undo the point of a spread, and they would be stale after the child's first write.

Before [incarnations](02-worker-outlives-its-store.md), such keys belonged to no group, and their requests hung for ever. Now the child serves them as
absent, a worker logs `some keys are lost altogether`, and the runbook says to restore a backup.

## Test

`a_child_that_has_forgotten_a_handover_loses_no_key_from_before_it`, in `crates/store/src/simulation/going_back.rs`, is expected to fail.

## Cost

None.
