# A standby that was promoted below version 25 noted no cut

**How it showed.** It was a known issue, found by reading. If a later shard of such a standby went back to before its promotion ended, the shard was not loaded again, and lacked commits that the old archive had.

**Cause.** A shard is [loaded again](r2-new-later-shard-is-not-loaded-again.md) only if the load has noted its cut. Below version 25 a promotion noted none. A later succession added the note, but finalizing did not. So the first succession after it could be the very one that lost the shard.

**Options.** Refusing to follow below version 25, and noting the cut in `finalize`, would have left a gap if `finalize` was cut short. It would also have missed clusters that `bb3b0a76` had finalized already.

**Fix.** No worker [serves a version below 25](../two-versions.md). Before a worker serves, it notes the cut of any promoted standby that lacks one, provided that every shard has its load's end. If a shard lacks that already, `hasEveryCommit` becomes false, as before.

**Test.** `a_standby_that_an_earlier_release_promoted_notes_its_cut_before_it_serves`.

**Cost.** One more read of the view as a worker starts or loses its tenure.
