# 23. A timer set for a fixed time through a fast clock was put off by as much

## How it showed

A worker's clock was a day ahead for a moment, while it set a timer for three seconds later. With every clock right again, the timer waited a day.

Separately, `tx.schedule(…, { id: tx.id })` committed, and its timer never ran.

## Cause

A timer's time was raised to the scheduling worker's own before it was stored. And a run's outcome is stored under `tx.id`, so a timer with that id only replayed it.

## Fix

The time is stored as it was given. One that has passed is due at once anyway.

Scheduling the run's own id throws a `TypeError` that says to use another. That holds in a timer's own run too, where it is most likely: a job
that sets its next run under a constant id used to stop with no sign, and now leaves a dead letter.

## Test

`a_fast_clock_does_not_put_off_a_timer_that_is_set_for_a_time`, in `crates/engine/src/scripts/timers.rs`: the timer had not run at its time.
"a timer cannot have the id of the run that sets it", in `sdk/typescript/test/events.test.js`: the run committed.

## Cost

A workflow that scheduled its own id, to no effect, now aborts.
