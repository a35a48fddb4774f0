# On a slow link, the SDKs hung up on events that were arriving, lease after lease

## How it showed

A sibling of [26](26-long-messages-are-sent-for-ever.md) and [34](34-one-event-starves-its-topic.md). Over a link of 5 Mbit/s, a consumer's loop was given none of 100 events of 10 KB, lease after lease.

## Cause

A worker's first second was for its whole answer. The SDK hung up on events that were arriving, and they stayed leased. Its next try had more time, but found none, and the next call began again
with one second. So they got through only after eight deliveries, when each is offered alone.

## Fix

In all three SDKs, each piece of an answer to `receive`, `ack` or a listing renews that attempt's timeout, until the call's deadline. In Go, so does that of a call that is too large for a frame.

## Test

Each SDK has an answer that takes longer than whatever it is allowed: "events that are still arriving are waited for, but only until the deadline" in `sdk/typescript/test/proxies.test.js` and `sdk/go/faults_test.go`, and
`test_events_that_are_still_arriving_are_waited_for_until_the_deadline` in `sdk/python/tests/test_client.py`. All three timed out.

## Cost

A worker whose answer only trickles is not left for another. If a whole call's timeout is too little for a delivery, which is about 1 MiB at most, raise it or lower `max`.
