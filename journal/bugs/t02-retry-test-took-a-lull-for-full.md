# T2. The test of paced refusals took a worker for full too soon

## How it showed

`clients_that_retry_at_once_are_slowed_while_nothing_is_served` failed in 2 of 133 runs.

## Cause

The test was wrong. It took the worker for full after two equal looks, which could be 33 ms apart. But admission reviews each flow every 100 ms,
and the review after the last job had run could raise the limit. A call was then admitted, and never answered.

## Fix

It waits for three equal looks, each more than a review apart. Its load, its length and its bound are unchanged.

## Test

That test, in `crates/worker/tests/worker/batch.rs`.

## Cost

None.
