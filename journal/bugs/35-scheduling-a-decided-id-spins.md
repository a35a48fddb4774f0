# 35. Scheduling an id that had an outcome spun until the timeout

## How it showed

A request with no id and no declared keys scheduled an id that had already run. It was run thousands of times, and timed out.

## Cause

Gathering took a job's first key for its own id. Here that was the timer's, so the job passed for a replay, and its other keys were dropped. Each run then missed them again.

## Fix

A round of gathering knows whether its first key is the job's own id. It is not if the request has none, or if the round wants only one hot key.

## Test

`a_request_with_no_id_or_keys_can_schedule_an_id_that_has_an_outcome`, in `crates/engine/src/scripts/timers.rs`: it had no answer after ten runs.

## Cost

None
