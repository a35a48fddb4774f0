# A standby opened again with old code, and without archived payments

**Found by** an independent check of the fixes to promotion and the archive.

**How it showed.** A standby was dumped, crossed a gap, and was promoted. With its first shard restored from that dump, it ran the code from before the gap, and lacked 52 of 100 archived payments.

**Cause.** It looked for the cut at which it had opened only in the dump's timeline, and fell back to the dump's own cut.

**Fix.** It [looks in every later timeline](r2-new-reopened-standby-stays-closed.md), and never falls back to the dump's cut.

**Cost.** None beyond that fix's.

**Test.** `a_promoted_standby_opens_again_though_the_cut_that_it_went_back_to_was_dropped`.
