# The operator's clock ended the life of ids

## How it showed

An independent check of the operator's tools lengthened the id window from a machine whose clock was ahead. An id from 23 s before, in a window of 64 s, then got `id_expired`.

## Cause

The client took the horizon from its own clock alone, and the worker refused only one in its future. A horizon never falls.

## Fix

The client goes by the earlier of its own clock and the `Date` of a worker's answer. That costs one more request. Capping it at the worker would have changed what the API promises, and a restore needs to pass its backup's own horizon.

## Test

`a_clock_that_is_ahead_does_not_shorten_the_id_window`, in `crates/client/tests/faults.rs`.
