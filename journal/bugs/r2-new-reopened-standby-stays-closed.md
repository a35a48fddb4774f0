# A standby could not open again once the archive had dropped its cut

**Found by** an independent check of the fixes to promotion and the archive.

**How it showed.** The first shard of a promoted standby was restored from a dump older than `--keep`. It stayed `promoting`, and no command opened it.

**Cause.** It concluded at the dump's cut, and needed that cut for the code and the id window.

**Fix.** It goes on from the base that serves the cut at which it first opened, in whichever timeline, or else from the latest. It checks all that it needs first. Until then `restore --abandon` opens it with what it has, which is the only way if the archive is gone.

**Cost.** After an abandon the code must be deployed again, since only the archive had it, and the restored shard's events and timers from before the promotion are not queued.

**Test.** `a_promoted_standby_opens_again_though_the_cut_that_it_went_back_to_was_dropped` and `a_promoted_standby_that_goes_back_in_part_can_be_opened_without_the_archive`.
