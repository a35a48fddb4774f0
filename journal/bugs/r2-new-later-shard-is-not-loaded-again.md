# A promoted standby does not load a later shard again

**Found by** an independent check of the fixes for reopening. The second of two shards was restored from a dump taken while it followed. The cluster served without 48 of 100 archived payments, and still said that none was lost.

**Cause.** The load's stage is on the first shard, and stays ended. Nothing asks whether another shard's load has.

**Fix.** Each shard already noted the end of its load. A succession now asks them all, and doubts the load if one lacks that note. Only those shards are loaded again. Four things make that safe:

- The load notes its cut as it begins to end. One that has that note takes no code, window or tokens again.
- Without the note, a shard may have served in this state under an earlier release. It is not loaded over, and `hasEveryCommit` becomes false. A succession that finds every shard whole adds the note.
- The outboxes [come from the archive](r2-new-load-that-was-ending-opens-with-half.md), and the check of the queues links their chunks.
- The cluster's own archive makes no base while it is closed, since no log has a load's writes.

Keeping what journals bring back to that shard was weighed and dropped: neither a token nor a version tells a client's record from a loaded one.

**Cost.** Cluster version 25. The cluster is closed while it reads a base and its cuts, and until `restore --abandon` if the old archive is gone. The shard is as it was at the promotion, without the later writes that a journal still had.

**Test.** `a_later_shard_is_loaded_again_and_the_rest_keep_their_writes_and_their_code`, `a_promoted_standby_makes_no_base_of_its_own_while_it_loads_a_shard_again`, and the simulation `a_promoted_standby_serves_all_that_is_archived_whenever_its_shards_go_back`.
