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

## What is left

Simulator seed 9200025236 passes only because it no longer reaches the queues. With its cluster, an id window and a flood of 4,800 timers forced,
4 of 300 variants stood still for over 20 s, against 1 before this fix. One worker there does about 50 jobs a second. The step that removes a batch
times out among the tries of other batches, so its timers come again, and their replays take that worker's time. Given longer, all four emptied
their queues, by 252 s of simulated time, with every check passing.
In 5 of the 300 (1 before), a client's request also timed out with no fault. In the one that was traced, it was queued for 9.8 s at that same worker.

Two fixes were tried, and each left 3 of 300: dating the removal as early as its batch and sending it again when refused, and removing 16 at a
time after a slow batch. A worker probably has to take fewer timers while its batches run out of time.

`timers_that_have_run_leave_their_queue_at_a_worker_too_slow_to_remove_them_all_at_once`, in `crates/engine/src/scripts/timers.rs`, shows the
removal that never fits, and is expected to fail.
