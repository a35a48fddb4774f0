# After a boot with a slow clock, a restore to an earlier time gave later data

**Found by** an independent check of the operator's tools.

**How it showed.** A store node booted an hour behind. A restore to any time in the hour before then succeeded, with every payment that followed that time.

**Cause.** The boot made a base, which that clock dated. A restore took the latest base that was dated early enough.

**Fix.** From cluster version 24, a store whose clock is behind its latest cut dates cuts by its workers' clocks, unless those are behind it too.
And a restore that finds no cut within 2 s of its time looks for a nearer one among the earlier bases, and [is refused](r2-new-restore-takes-a-cut-dated-ahead.md) if there is one.
If every clock goes back and stays so, two cuts have each date. The later is taken, which is right if the clocks had been ahead.

**Cost.** Such a restore reads the ends of every stretch.

**Test.** `a_clock_that_goes_back_dates_cuts_only_if_the_workers_agree_with_it` and `a_later_base_that_is_dated_behind_does_not_pass_for_an_earlier_time`.
