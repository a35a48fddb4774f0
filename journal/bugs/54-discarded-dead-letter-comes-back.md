# 54. A discarded dead letter came back

## How it showed

While a burst of events kept the outboxes behind, `dead-letters --discard` said that it had removed 20. They were then listed again.

## Cause

The listing has the letters that are still in outboxes, under the ids that they will get. Acknowledging such an id finds no chunk, just as a repeat does, and says `committed`.

## Fix

The listing waits for those letters to leave their outboxes before it names them. Leaving them out would have hidden a failure that has just happened.

## Test

`a_dead_letter_that_is_listed_and_acknowledged_does_not_come_back`, in `crates/worker/tests/worker/queues.rs`: the letter was listed again.

## Cost

A listing waits while outboxes that hold letters are behind, and breaks off with an error after 30 s of that.
