# T7. A request in a long burst timed out, with no fault

## How it showed

Simulator seeds 7310049228, 9200005126 and 9200014563 each had a request time out in a healthy cluster with tiny limits.

## Cause

A burst is admitted before its flow has a pace, and a queue that is shrinking is left alone, however long it is. So a job could wait nine of its
ten seconds, start, and time out. Work that cannot be done in time should be answered `overloaded`.

## Fix

A job that is still queued with a quarter of its time left is refused as `overloaded`, provided that others are committing. A stall is still waited out.

## Test

`a_burst_that_drains_too_slowly_is_refused_and_does_not_time_out`, in `crates/engine/src/scripts/overload.rs`. Without the fix none of its
1,000 requests was refused. The simulator's tests also run the three seeds.

## Cost

After a stall of over three quarters of their timeout, queued requests may be refused that would just have made it.
