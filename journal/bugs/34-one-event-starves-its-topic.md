# 34. One event that was never acknowledged starved its topic

## How it showed

A consumer that took one event at a time, and came back after its lease, got the same bad one 40 times. An SDK's loop, whose handler threw at the
first of 51 events, never reached the other 50. And a `receive` that its caller had given up on left its events leased.

## Cause

A chunk gave its first messages that were due, and kept the head of the line while it had more. Events that were leased together came back in the
same order. Nothing looked at whether a caller was still there to be given them.

## Fix

- A chunk gives what has been due for longest, and goes to the back of the line once it has given an event that keeps coming back.
- When events come back together, the first is counted a failure, and a delivery is ordered by failures. So each bad event costs the others
  about one lease, once. A random order would have needed several rounds for each.
- That is a guess, and alone it could still starve events for ever: when each delivery came back split (two bad events, two good, and `max` 3), or
  the consumer crashed before it acknowledged any. So an event is offered alone after 8 deliveries, and whenever that number has doubled. In between
  it goes only with others like it. A chunk with no new event then gives up its place, so new ones do not wait for a call for each.
- If a caller has closed its side of the connection, the answer begins with a few spaces. A caller that has gone resets the connection, and its
  events are given back. One that has only stopped sending gets them as before.

## Test

In `crates/engine/src/scripts/events.rs`, `an_event_that_is_never_acknowledged_does_not_keep_the_head_of_the_line` and
`events_that_a_consumer_fails_on_go_behind_those_that_it_never_reached`: without the fix neither handled any good event.
Nor did `good_events_get_through_though_each_delivery_comes_back_split` and `an_event_that_crashes_its_consumer_is_parted_from_the_others`, with the guess alone.
In `crates/worker/tests/worker/queues.rs`, `events_do_not_stay_leased_to_a_caller_that_has_gone`: the event never came again.

## Cost

A chunk keeps two counts with each event, in a form that reads old backups unchanged. An event that has come back 8 times takes a call of its own. A caller that closes its sending side waits 100 ms longer for
its events. One that leaves after the answer is written, or is more than about 75 ms away, still holds them for its lease,
as any consumer does that dies: nothing tells the two apart.
