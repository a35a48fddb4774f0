# A worker that was stopping dropped answers that it had yet to send

## How it showed

A client had 100 runs with results of 50 kB in flight over the batched protocol, on a link of 50 Mbit/s, when its worker got SIGTERM. All 100 committed, and 11 were
never answered. If it sent a new run for each answer, 62 of 153 were not. No answer was wrong, but those runs had no ids, so their outcomes could never be learned.
The worker had stopped in a third of a second, and says that it finishes the requests that it has.

## Cause

A request counted as finished once its answer was in the connection's outbox. The connection then got one last poll, and the rest of the outbox was lost.
What the socket had taken was not safe either: a call that comes to a closed socket resets it, which discards all that it had yet to send.

## Fix

After its last outcome, a worker waits until each batched client's machine has acknowledged all that came before that. It resigns first, so nobody else waits.
Meanwhile it turns new calls away as before. It gives up 3 s after the signal, as it does for requests, so it still stops within four seconds.

HTTP lost none in that trial, but a review found that it cut short any answer that the socket's buffer did not hold: a page of 960 kB ended after 214 kB. A connection now closes after its current
answer, and the worker waits while its socket has anything to deliver. A `receive` that is only waiting does not hold it up.

## Test

`a_worker_that_stops_delivers_its_answers_first`, in `crates/worker/tests/worker/batch.rs`. The trial above now loses none.
`a_worker_that_stops_delivers_an_answer_that_it_has_begun`, in `http.rs` beside it, failed without the second fix.
At first both passed, whatever was lost, if they took longer than the worker's 3 s. They now give it ten minutes, and must have every answer. Both fail if it does not wait.
That left the 3 s itself untested, so `a_worker_that_stops_waits_three_seconds_for_a_client_that_does_not_read` was added. It fails if they are cut to none.

## Cost

A worker takes 3 s to stop if a client has gone silent with answers outstanding.
