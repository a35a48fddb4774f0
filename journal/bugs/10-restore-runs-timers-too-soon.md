# 10. A restore ran timers before the other timers' markers were back

## How it showed

A timer that was due scheduled the id of one that was a year off. That should change nothing, but in a restored cluster it ran at once.

## Cause

Markers and messages were loaded together, in the order of the scan, after the code.

## Fix

Markers have a pass of their own, before the code, and no event or timer is loaded until that is done.

The code has always come before the events and timers. A client that arrives between them, against the guide's advice, finds every key and id, and every waiting
timer's id taken. All that it can notice is that events and timers are late, and their order was never promised.

## Test

`no_timer_runs_before_the_markers_of_the_others_are_back` in `crates/cli/tests/end_to_end/restore.rs`. Without the fix the later timer had an outcome.

## Cost

A backup that has markers is read once more.
