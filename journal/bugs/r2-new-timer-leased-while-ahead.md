# A timer that was tried while every clock was ahead waits for that time

**Found by** an independent check of the fixes to clocks.

**How it showed.** One machine was a day ahead for 42 s, and a timer got no outcome then. It did not run once the clock was right.

**Cause.** A timer's lease is its new due time, in its chunk and in the index.

**Fix.** None yet. Taking back a lease that ends too far off is easy in the chunk, which has the timer's own time. But its pointer looks like that of any far timer, and may be in a page, so it takes a scan of the queue when the clock goes back. This was worked out, and not built.

**Cost.** The timer is late by the lead, and is not lost.

**Test.** `a_timer_that_was_tried_while_every_clock_was_ahead_runs_once_they_are_right` is expected to fail.
