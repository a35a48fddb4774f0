# T4. The test of ended threads could still see its thread

## How it showed

`a_thread_that_lives_between_two_samples_is_counted` failed in 1 of 133 runs.

## Cause

The test was wrong. A thread stays in `/proc` for a moment after it has been joined, and was then counted under its own name.

## Fix

The test waits until the kernel no longer lists it. Its assertion is unchanged.

## Test

That test, in `tools/bench/src/threads.rs`.

## Cost

None.
