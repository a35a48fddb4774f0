# A bucket's rule for old objects ruined every restore

**Found by** an independent check of the archive.

**How it showed.** A rule at four times `--keep` deleted `archive.json`, the code and the tokens. Nothing could be restored, and the status was clean.

**Cause.** They were written once, and nothing read the archive back.

**Fix.** They are written again with each base, and whenever they are found lost. [Audits](../archive-audits.md) turn any other loss into a gap, and a new base.

**Cost.** The oldest worker lists and reads the archive, for up to a tenth of the time in each of four rounds.

**Tests.** `no_object_is_left_that_is_much_older_than_what_is_kept`, `what_the_store_still_has_is_written_again_with_no_gap`, `any_other_loss_is_a_gap_and_is_followed_by_a_new_base` and `a_loss_in_an_earlier_timeline_is_a_gap_there_alone`.
