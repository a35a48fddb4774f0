# 23. A timer set for a fixed time through a fast clock was put off by as much

## How it showed

A worker's clock was a day ahead for a moment, while it set a timer for three seconds later. With every clock right again, the timer waited a day.

Separately, `tx.schedule(…, { id: tx.id })` committed, and its timer never ran.

## Cause

A timer's time was raised to the scheduling worker's own before it was stored. And a run's outcome is stored under `tx.id`, so a timer with that id only replayed it.

## Fix

The time is stored as it was given. One that has passed is due at once anyway.

Scheduling the run's own id throws a `TypeError` that says to use another. If that id has been scheduled, as in a timer's own run, the
contract says that scheduling it again changes nothing. An abort would lose that run's effects, so it commits, and each worker logs the first such run.

## Test

`a_fast_clock_does_not_put_off_a_timer_that_is_set_for_a_time`, in `crates/engine/src/scripts/timers.rs`: the timer had not run at its time.
"a timer cannot have the id of the run that sets it", in `sdk/typescript/test/events.test.js`: the run committed.
"a timer that schedules its own id again commits, whoever runs it" is beside it. On real processes, both such runs aborted while all were made to throw.

## Cost

A workflow that scheduled its own id for the first time, to no effect, now aborts.
