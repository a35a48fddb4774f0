# A copy could still get the archive

**Found by** an independent check of the archive.

**How it showed.** An unmarked copy began while the live cluster wrote no head for 5 s, in a failover or a pause that changed its keeper. The live cluster then yielded. Apart from that, a drill on the previous release wrote a timeline, and a restore took it for a time that the status offered.

**Cause.** The right to take an archive back was only in one keeper's memory. The previous release heeds no head, and the audit that overtook its timeline did not disown it.

**Fix.** Every worker sees its cluster write each timeline, and remembers that through a failover. Each timeline has its first head, so a worker that missed some of its own disowns only the copy's.
The previous release [can no longer open the archive](r2-new-older-standby-is-promoted-with-newer-code.md), and the audit disowns what one that had it open has written.

**Left then**, and [fixed since](r3-04-stale-copy-gets-the-archive.md): a copy that starts while every live worker is stopped.

**Cost.** One small object for each timeline, from cluster version 24. Workers that are left running on an old store take the archive from its restore, if that store comes back within 15 minutes.

**Tests.** `a_worker_that_starts_afresh_takes_the_archive_back_from_a_copy`, `a_new_keeper_takes_the_archive_back_from_a_copy_and_disowns_only_what_that_wrote`, `a_timeline_that_was_written_with_no_heed_of_the_head_is_disowned`,
and the simulation `a_live_cluster_takes_its_archive_back_from_a_copy_that_began_during_its_failover`.
