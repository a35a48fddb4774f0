# One fast clock added its lead to every life

**Found by** an independent check of the fixes to clocks.

**How it showed.** A clock was a day ahead for 5 s. Vouchers and timers of 3 s got a day more, even at right workers.

**Cause.** A life began at the upper bound, however far that was from the lower. The simulation looked only for lives that were too short.

**Fix.** None begins over a minute past a time that is known to have come, nor over 2 s past both that and `tx.now`.

**Cost.** Such runs are `unavailable`. So are those in the 30 s after every clock has leapt ahead by over a minute.

**Test.** `no_one_clock_and_no_pause_ends_a_life_early_or_shows_a_key_late`
