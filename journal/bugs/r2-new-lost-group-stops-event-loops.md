# One lost record group stopped the event loops

## How it showed

An independent check of the clients put 2 of 10 record groups out. Of 12 loops, 9 got nothing more, though a receive by hand gave events.

## Cause

Since [the fix for dropped acknowledgements](r2-56-loops-drop-acknowledgements.md), a loop waited for each acknowledgement, which waits for the group of every event in it.

## Fix

Each batch is retried by itself, beside the loop, which waits a second for it and then receives again. The loop passes over an event whose acknowledgement it still owes. Retrying before each receive would cost every batch a timeout, and in one joint list a stuck id would keep all the others unconfirmed.

## Cost

With 16 batches unconfirmed, a loop waits until one is through. Dropping one would have its events handled twice.

## Test

"A loop goes on beside an acknowledgement that is stuck", in each SDK.
