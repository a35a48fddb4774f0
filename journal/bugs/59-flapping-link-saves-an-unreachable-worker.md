# 59. One flapping link kept an unreachable worker from ever being fenced

## How it showed

Eleven of fifteen workers could not reach a sixteenth, whose links to the other four kept failing and coming back. It was never
fenced, so requests for its keys waited for seconds or timed out. The promises had been weakened to say so.

## Cause

An accused tenure is expired once its grace period has passed since `accused_ms`. Any one withdrawal both earned it grace, and set
`accused_ms` to the present.

## Fix

A withdrawal still earns grace, which guards against false fences in an overload. But it restarts the wait only if most of the
tenure's probers can then reach it. The exception is gone from `docs/promises.md`.

## Test

`one_flapping_link_does_not_save_a_tenure_that_most_cannot_reach`, in `crates/machines/tests/machines/meta.rs`. Without the fix, nobody was expired.

## Cost

An overloaded worker that a changing majority cannot reach for its whole grace period is now fenced.
