# A redo took the dead letters of another cluster's deployment

## How it showed

An independent check of the operator's tools restored a cluster that had kept letters of its deployment 2. The next deploy was number 2 again, and `dead-letters --deployment 2 --redo` paid the old letters too.

## Cause

A restore or a promotion numbers deployments afresh, and letters keep their numbers.

## Fix

On a cluster that was loaded, `--deployment` leaves out letters from before the deployment that preceded its own of that number, and says how many. Going on from the source's number would need a new format of backups, and would not help clusters that are restored already. It compares two clusters' clocks, so it assumes that they differ by less than the time between the failure and the restore.

## Test

`a_deployments_dead_letters_are_not_those_of_its_namesake_before_a_restore`.
