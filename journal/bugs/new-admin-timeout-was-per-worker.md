# The Rust client's admin calls had a whole timeout for each worker

## How it showed

With three frozen workers, a call such as `tokens` took over three times its timeout. `with_timeout` and `--timeout-ms` both say that retries are included.

## Cause

The calls that go over plain HTTP tried each worker in turn, and each try began the timeout anew.

## Fix

All the tries share one deadline. So that a frozen worker cannot use it all up, a read also asks the next worker once one has had its share of the time, and takes the first answer.
The client then stays with the worker that gave it. A change is still at one worker at a time.

Each worker is told only the time that is left. At first a read told each the whole timeout. On a slow link a worker begins a backup only at its timeout, so one that was asked second began too late.

## Test

`an_admin_call_has_one_timeout_for_all_the_workers`, `a_read_goes_past_a_frozen_worker_in_time_and_later_changes_follow_it` and
`a_worker_that_is_asked_second_is_told_only_the_time_that_is_left`, in `crates/client/tests/faults.rs`. Each failed before.

## Cost

A slow read may run at several workers at once. A change that one worker refuses only at the timeout is no longer tried at the next.
