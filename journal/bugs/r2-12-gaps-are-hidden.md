# Gaps were hidden

**Found by** an independent check of the standby.

**How it showed.** A restore to a time after `archive stop` succeeded. The status offered the time in which the cluster was archived elsewhere, and that of a deployment whose code the store had dropped in an outage.

**Cause.** A time past the end was refused only if a later timeline followed. The store could note a gap only at the present.

**Fix.** Any time after the last cut is refused, once it has had 5 s to arrive. The keeper can tell the store of a gap anywhere, and does so before the status offers those times.

**Cost.** A script that gave `--to` a future time to mean the latest must leave it out. Keeping all code until it is archived would have no bound, so that time is a gap.

**Tests.** `a_time_after_the_last_cut_is_refused`, `an_archive_that_is_started_again_keeps_as_much_and_shows_when_it_was_away` and `the_time_of_code_that_was_replaced_in_an_outage_is_a_gap`.
