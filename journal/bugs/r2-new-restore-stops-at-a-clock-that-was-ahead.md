# `restore --to` stopped at cuts that were dated ahead

**Found by** an independent check of the fixes to clocks.

**How it showed.** It gave 10 of 100 payments, and exited with 0.

**Cause.** It bisected on the cuts' dates, which go back when the store's clock is put right.

**Fix.** Ticks never outrun the time. So a later cut shows whether one between may be dated early enough, and then that range is searched first.

**Cost.** A few more reads.

**Test.** `cuts_that_were_dated_ahead_hide_no_later_one`
