# 42. A timer that needed over 2 s never ran, and was never logged

## How it showed

A workflow that followed a chain of 250 keys committed for a client in about 5 s. As a timer it was tried every 5 s for ever, with nothing in the log.

## Cause

Every try had 2 s, and began again with no keys. Only refusals were logged.

## Fix

Timers that run out of time are logged, and handed to loops of their own, so that they delay no others. Such a loop renews their lease, and tries
them for twice as long, up to 512 s. A try counts as first sent at the end of the lease that its message keeps, as before.

A timer's message counts its longer tries. With more slow timers than loops, one may wait until its lease is over, and be taken afresh. Without
that count it began again at 4 s, and of 14 timers that each needed 5 s, none had run after 160 s.

## Test

`a_timer_that_runs_out_of_time_is_given_more_and_nobody_else_takes_it`, in `crates/engine/src/scripts/timers.rs`. Given only first tries, as before the fix, it never ran.
`a_slow_timer_that_changes_hands_does_not_begin_again_with_short_tries` is beside it: without the count it had not run.

## Cost

If a worker dies during a long try, that timer waits out the lease, which is about as long as all its tries so far.

## A slow worker in a flood

With the cluster of simulator seed 9200025236, an id window and a flood of 4,800 timers forced, 4 of 300 variants stood still for over 20 s. In 5, a
client's request timed out with no fault. Two fixes to the removal of a batch each left 3 of 300.

It was a congestion collapse. A worker that managed 50 jobs a second began on 512 timers at once. Each claimed its keys, ran out of time, and cost journal
space to give them back, so in one try of 8 s only 7 were decided. The steps that removed those timed out too, and they came again.

[A worker's batches](../../crates/engine/src/relay/batch_size.rs) now begin at 16 timers. They double while the steps that lease and remove them take under
750 ms together, and halve when those fail or take twice that. How long the timers themselves take does not count, or a few that wait for a lost key would
hold back all the rest. A removal that fails is tried again 16 at a time. None of the 300 variants fails now, nor of 300 more, and tries with no outcome fell from 11,000 a variant to 2,600.

Three scripts in `timers.rs` show it: `a_worker_takes_fewer_timers_for_as_long_as_it_is_slow_to_remove_them`, in which every batch was full,
`timers_that_have_run_leave_their_queue_at_a_worker_too_slow_to_remove_them_all_at_once`, in which they stayed queued, and
`timers_that_are_slow_themselves_do_not_make_batches_small`. The cost is five smaller batches after a start or an outage.
