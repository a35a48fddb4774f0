# 24. One worker's slow clock gave an event to two consumers at once

## How it showed

With one worker's clock a minute slow, an event that it had leased for 30 s went at once to a second consumer.

## Cause

The end of a lease was counted from the slower of the worker's clock and the store's, and judged by other workers' clocks.

## Fix

A topic now goes by the membership service's logical clock, which every worker reads once a second, and which no wall clock can make jump. Ending
leases by the store's wall clock would have mended this case, but a store that was ahead would then have held events back by as much.

Between readings a worker counts on by its monotonic clock. A reading is as old as its round trip, so that is added to each lease, and one that took
a second is not used again. At first it counted by the wall clock from when the reply was seen, so a small jump, or a pause just then, cut leases short.

Timers still go by the slower wall clock. Sharing one does no harm, but its lease's end is also when it counts as first sent, so a slow worker's
timers were refused by an id window. That end is now no earlier than the date that the window gives new ids.

## Test

`a_lease_lasts_its_time_whichever_clock_is_wrong`, in `crates/engine/src/scripts/events.rs`, sets either clock wrong either way, before or during
the lease. Without the fix its first case was shared. `a_timer_runs_through_a_worker_that_is_slow_by_more_than_the_window`, in `timers.rs`: it did not run.
`a_small_jump_of_a_clock_does_not_end_a_lease` and `a_slow_reading_of_the_clock_does_not_shorten_a_later_lease`, in `events.rs`: the event was shared.

## Cost

The store's reply with its time has one more number. A lease does not run down while the store is out, and a restore ends all leases.
A lease is longer by one round trip to the store.
