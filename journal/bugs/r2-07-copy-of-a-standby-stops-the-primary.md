# A copy of a standby stopped the live primary

**Found by** an independent check of the standby and the archive.

**How it showed.** A drill on a dump of a PostgreSQL standby was promoted, to try it. The live primary stopped for good, and the real standby could no longer be promoted.

**Cause.** A copy has all that the standby has.

**Fix.** A worker with `--drill` is never promoted. For a copy with no mark, a standby rewrites its *seat* in the archive each second, with its store's incarnation, and only the one that has the seat is promoted. A new incarnation takes a seat that is silent for 6 s. So an unmarked copy that runs while the standby does not is taken for its restore, which nothing can tell it from.

**Cost.** One small read and write of the archive each second.

**Test.** `a_copy_of_a_standby_is_not_promoted_marked_or_not_and_the_standby_still_is`.
