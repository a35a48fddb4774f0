# One client could stop everybody's payments

## How it showed

An independent stress test stalled 900 uploads before their last bytes, and all of another client's payments were turned away. Unfinished frames took a gigabyte, and outlived their token. Arguments with 75,000 members raised others' p99 to seconds. Idle connections could fill the port.

## Cause

Arriving bodies could take the whole budget for requests, and frames were not counted. Nothing made a connection give up its place. Arguments were parsed on the threads that serve connections.

## Fix

Arriving requests and connections are [loans that can be recalled](../budgets.md), and an eighth of the budget is for small requests. A revoked token's unfinished request is dropped within a second. Requests of over 16 KiB are prepared on another thread, the smallest first.

## Tests

In `crates/cli/tests/end_to_end/memory.rs`: `under_every_load_at_once_a_worker_keeps_to_its_memory_and_payments_go_on`, `a_frame_that_made_way_is_turned_away_and_its_connection_goes_on`, `a_payment_overtakes_arguments_that_are_slow_to_parse` and `a_full_port_takes_a_new_client_in_place_of_strangers_and_then_of_idle_ones`. For revocation, `a_frame_that_is_still_arriving_is_dropped`.

## Cost

Large requests are parsed by one core at most, after a hand-over, and a worker loads one more sandbox. At a full port, an idle connection may be closed just as its client uses it.
