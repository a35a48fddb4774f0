# 29. Due timers with a slow `keys` or schema never ran, and fenced every worker in turn

## How it showed

500 timers whose `keys` took 10 ms each, well within its limit, came due together. Each worker that took them was fenced, for ever.

## Cause

A worker prepared a whole batch in one go, on the thread that renews its lease.

## Fix

The timers' loops are offloaded as clients' connections are, and give up their thread and their sandbox after each millisecond. A batch's timeout
now includes that preparing, so it cannot outlast its lease. Timers that it leaves no time for go straight to [a longer try](42-slow-timer-never-runs.md).

## Test

`the_keys_of_due_timers_do_not_hold_up_the_network`, in `crates/worker/tests/worker/queues.rs`, measures the CPU time for which that thread is held. Without the fix it was over a second.

## Cost

None
