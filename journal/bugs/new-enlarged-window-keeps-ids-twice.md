# After an id window was enlarged, ids were kept twice as long as documented

## How it showed

From reading. With a window raised from 0.2 s to 8 s, an id decided just afterwards was still there 14 s later.

## Cause

An id is dated no earlier than the store's time, which a worker took to be the horizon plus the window. The horizon never falls, so after an
enlargement that sum is up to a whole window in the future.

## Fix

The view carries that date, and the membership service keeps it no later than its own wall clock.

## Test

`an_id_is_not_kept_for_two_windows_once_the_window_is_enlarged`, in `crates/engine/src/scripts/id_window.rs`: the record was still there.

## Cost

One more number in the view, and so in `/v1/status`, and one in the membership service's state.
