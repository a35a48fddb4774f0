# A late keeper replaced a base with another list of pages

**Found by** an independent reading of the operator's tools.

**How it showed.** In a test, a keeper wrote its base over one that had that name already. Restores and standbys count pages by their places in the list, so one that went on across the change would skip keys, with no error.

**Cause.** A base is named by the cut that it follows. Two workers may scan one shard, each with pages of its own, and a keeper that was paused may have read the other's list.

**Fix.** A base is written only if its name is free, and the later keeper takes the one that is there. If that is damaged, the timeline ends. A hash of the list in each load's name would only have turned the loss into a restore that cannot go on.

**Cost.** One read before each base, for S3 servers that ignore `If-None-Match`. There, a keeper that is paused between that read and its write can still replace one. So can a worker of an earlier release. [Such servers are now refused](r3-04-stale-copy-gets-the-archive.md), and that read is gone.

**Test.** `a_keeper_that_is_late_with_a_base_leaves_the_one_that_another_has_written`.
