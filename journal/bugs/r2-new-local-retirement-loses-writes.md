# A retirement in the parent alone lost confirmed writes

**Found** by an independent check of the store's replicas, in [a fix for a stall](r2-50-parent-waits-for-its-child.md) that was never released.
A new group crashed with a page on its way. A worker wrote keys of that page that it held with no value, and died. The parent compacted its table, and the child came back. 54 of 100 confirmed writes were gone, with no error. So were 49 of 100 keys whose deadlines the worker had removed.

**Cause.** The parent had retired the tenure for its own keys, but its compactions judge every row by the one set of retired tenures, and so its copies of the child's rows too.
Those rows now looked like tombstones, and the page was sent again without them. The child inherited the low-water mark, and the write-backs were below it, so they made no records (S8).

**Options.** The first two were judged by reading, and not built.

1. Have `is_obsolete` and `is_forgotten` count only retirements of the whole shard. That covers holders and sharers, in compactions, generations and reads, and would mend both cases that were seen.
   But four more uses take "retired" to mean that nothing of the tenure is left to write back: its resent grants are ignored, its soft grants are dropped, the grace period stops waiting for it, and so pages may leave and the mark may rise.
   Each is safe only while the parent's own slots get fewer. They grow again if it goes back to a replica from before a release, and the router decided from its own copy of the range, with no check in the group.
   No loss was shown there, but neither could one be ruled out.
2. Keep with each such retirement the slots that it is for, and ask by key everywhere. The grace period has no key, so it needs a rule of its own, and a model. This is what another try should do.
3. Revert.

**Fix.** The revert, since the change mended only a wait. A group again retires a tenure only once every slot of which it has rows is written back.

**Cost.** That wait is back. Cluster version 24 loses the command and the field, which no release had.

**Test.** `a_page_that_is_sent_again_after_a_compaction_takes_a_dead_tenures_write`, which catches the planted bug `parent-retires-over-its-copies`.
