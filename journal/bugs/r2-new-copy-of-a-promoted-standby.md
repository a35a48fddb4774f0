# A copy of a standby was promoted beside it

**Found by** an independent check of the operator's tools.

**How it showed.** A standby was dumped, and then promoted. Its copy was promoted too, and said that nothing was lost.

**Cause.** The copy has the name that is in the claim, and the standby left its seat when it opened.

**Fix.** It keeps the seat.

**Cost.** One small write and two reads a second, until the old primary's archive is deleted.

**Test.** `a_copy_from_before_the_promotion_is_not_promoted_while_that_standby_serves`.
