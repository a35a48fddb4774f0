# A timer waited for a slow worker's clock

**Found by** an independent check of time, queues and layers.

**How it showed.** A timer of 1 s was set at a worker that was an hour slow, and had not run after a minute, though five nodes were right.

**Cause.** Only that worker looked for it. Its clock was lowered to the lower bound if it was fast, and never raised.

**Fix.** Timers are due by the lower bound, and their next look is planned by the steady clock.

**Cost.** None.

**Tests.** `a_timer_does_not_wait_for_the_clock_of_a_slow_worker_that_is_outvoted`.
