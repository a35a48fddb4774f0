# After the primary's clock was ahead, a stuck standby showed no lag

**Found by** an independent check of the operator's tools.

**How it showed.** It lacked 35 s of payments, and `status --check` passed.

**Cause.** It kept the latest date of any cut, and took a date that was ahead for no lag.

**Fix.** From cluster version 24, that date is never after the standby's own clock at the last cut that it loaded. If that clock is then set back, the difference shows as lag.

**Cost.** A standby with a slow clock understates what it has.

**Test.** `a_cut_that_is_dated_ahead_hides_no_lag_of_a_standby`
