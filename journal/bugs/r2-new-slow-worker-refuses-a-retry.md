# A slow worker refused the retry of a commit, and misdated dead letters

**Found by** an independent check of the core.

**How it showed.** With an id window, a worker that was two days slow called a right first-sent time a day ahead. One that was two hours slow left a dead letter that was too old to redo.

**Cause.** Both went by the worker's own clock.

**Fix.** The first goes by the upper bound. A failure is dated by the worker's clock only if that is within the bounds.

**Cost.** None.

**Test.** `a_worker_whose_clock_is_days_slow_takes_a_right_first_sent_time` and `no_one_wrong_clock_dates_a_request`
