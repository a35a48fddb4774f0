# T11. The outside check panicked on a sabotaged history

## How it showed

It ended with `index out of range [-2]`, and gave no verdict.

## Cause

Each value names the job that wrote it. The check of backups used that number as an index, though a broken cluster can show any.

## Fix

No backup has a job that never was, so such a value is now a finding. The other places that use such a number already checked it.

## Test

`TestAValueThatNoJobWroteIsAFindingInABackupToo`, in `tools/outside-check/check_test.go`, which panicked in the same way. `make test` now runs it.

## Cost

None.
