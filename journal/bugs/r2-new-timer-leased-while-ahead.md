# A timer that was tried while every clock was ahead waits for that time

**Found by** an independent check of the fixes to clocks.

**How it showed.** One machine was a day ahead for 42 s, and a timer got no outcome then. It did not run once the clock was right.

**Cause.** A timer's lease is its new due time, in its chunk and in the index.

**Fix.** Its pointer looks like that of any far timer, but its chunk has the timer's own time. So the sweeper scans the timers' chunks once the time has gone back, and ends each lease that is longer than any could be. It does that at its first pass too, since it may have started after the clock was put right.

**Cost.** One paced scan of those chunks for each process that becomes the sweeper. The timer is up to a minute late. One from a backup of the first release, with no placeholder, keeps its lease, since its id is dated by that.

**Test.** `a_timer_that_was_tried_while_every_clock_was_ahead_runs_once_they_are_right`
