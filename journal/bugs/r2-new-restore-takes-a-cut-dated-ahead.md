# A restore took a cut from before a fast clock was put right

**Found by** an independent check of the fixes to promotion and the archive.

**How it showed.** The store's clock was 15 s fast until a reboot. A restore to a time just after the last cut succeeded, without the 90 payments since that reboot.

**Cause.** Of two cuts that a clock going back had put out of order, it took the one dated nearer. That is right only if the later was dated behind.

**Fix.** The archive cannot tell which clock was wrong. So the restore is refused, and names the date of each cut. Either date then gives its cut.

**Cost.** Such a restore takes a second command.

**Test.** `an_earlier_base_that_is_dated_ahead_does_not_pass_for_a_later_time`.
