# After a pause, a timer finds a key gone though its `tx.now` is before the deadline

**Found by** an independent check of the core. It is [fixed](r3-07-runs-act-on-an-old-time.md).

**How it showed.** Every node was paused for 2 to 5 s while timers came due. 29 of 2,000 found their key gone, with `tx.now` up to 886 ms before its deadline, which seems to have passed in real time. Timers' `ttlMs` counted from up to 5 s after `tx.now`.

**Cause.** `run_batch` takes `tx.now` from the store's lower bound. A reading whose reply waited out the pause leaves that behind by as much. `Intake::at` takes the distance to the upper bound for a clock's lag, so deadlines are judged at the present.

**Not fixed at first.** These were thought through, and none was built, for want of time to try them with wrong clocks:

| Option | Risk |
|---|---|
| Give timers no lag | A slow clock, or the pause itself, would shorten the lives that they begin. |
| Take `tx.now` from the worker's clock, or from the upper bound | One fast clock would move every timer's `tx.now`. |
| Take the lesser of those two | The same, where one machine has a worker and the store's clock. |
| Read the time again before a batch, until the reading is settled | The likeliest. But the wait uses up the batch's lease, and a pause between that and the intake still shows the bug, unless `Host::perform` is also given the steady clock. |

**Test.** `a_timer_that_runs_after_a_pause_meets_deadlines_at_its_own_time`
