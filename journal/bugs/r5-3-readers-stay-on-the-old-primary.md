# After a promotion, readers stayed on the old primary, and looked healthy

Independent checks of the clients and of the operator's tools found it.

**How it showed.** A minute after a promotion, a mirror had 5 for 20, with a lag of 0.3 s. `get --at` and histories left the new primary's payments out. A primary whose lease had lapsed still took deploys.

**The cause.** Each route had to remember to ask whether the cluster was replaced, and several did not. The old primary goes on making empty cuts with the present date.

**The fix.** One layer of the router refuses every route but those that it names (`http/replaced.rs`). The feed and histories are among those, and go by one `End` (`archive/replaced.rs`), which has two facts.
The *last cut* is the one that the primary names for its standby, and no read goes past it. The *last date at which it was alone* is that cut's, or 4 s after the claim was written if that is sooner, since a standby gives up on a primary only after so long a silence.
A follower and `get --at` get nothing that is dated later, and a history ends with a gap.

**What lost.**

| Way | Why not |
|---|---|
| Refuse the feed altogether | It is how an operator finds the payments that a promotion lost. |
| Go by the last cut alone | A primary that returns after a forced promotion names it at the present date, so a mirror would look fresh, and take the lost payments too. |
| Walk back to the last cut that has a commit | An idle cluster has days of empty cuts. |

**Tests.** `an_old_primary_gives_its_past_to_its_last_commit_and_nothing_later`, and `a_primary_that_is_cut_off_from_its_archive_stops_once_its_standby_is_promoted`.

**Cost.** None for a run, which does not pass the router. Any other call reads two flags. While a lease has lapsed, deploys and new tokens are now refused too.

**What is left.** A reader that does not follow is given the cuts up to the last one once, with any lost payments, before it is refused. An independent check of this fix found that `mirror --once` then looked fresh, so that now lists a page of keys first, which such a primary refuses (`a_mirror_that_runs_once_takes_nothing_from_a_primary_that_was_replaced`). The claim's date is by the clock of the archive's server.
