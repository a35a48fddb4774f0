# 10. A restore ran timers before the other timers' markers were back

## How it showed

A timer that was due scheduled the id of one that was a year off. That should change nothing, but in a restored cluster it ran at once.

## Cause

Markers and messages were loaded together, in the order of the scan, after the code.

## Fix

Markers have a pass of their own, before the code, and no event or timer is loaded until that is done.

The code has always come before the events and timers. A client that arrives between them, against the guide's advice, finds every key and id, and every waiting
timer's id taken. Events and timers are late, and their order was never promised.

But a consumer that had an event from the lost cluster could acknowledge it then, be told `committed`, and be given it again once it was loaded. So from the
restore's first step until it has ended, an acknowledgement that finds no chunk is `unknown`. At first that held only once the keys were there, and a restore
whose file was lost after that left repeats `unknown` for good. [`restore --abandon`](new-backup-of-half-a-restore.md) now ends one that cannot go on.
An acknowledgement from before the first step is lost, like all else that came after the snapshot.

## Test

`no_timer_runs_before_the_markers_of_the_others_are_back` in `crates/cli/tests/end_to_end/restore.rs`. Without the fix the later timer had an outcome.
Without the second, `an_event_that_a_restore_has_yet_to_load_is_not_said_to_be_acknowledged` in `crates/engine/src/scripts/events.rs` was told that it was.
`a_restore_that_is_abandoned_holds_no_acknowledgement_up_and_loads_no_more` is beside it.

## Cost

A backup that has markers is read once more. An acknowledgement whose chunk is gone, as a repeat's may be, also reads the restore's mark, and is `unknown` while that key's shard is lost.
