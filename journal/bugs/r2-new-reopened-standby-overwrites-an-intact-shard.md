# A standby that opened again still overwrote an intact shard

**Found by** an independent check of the fixes to promotion and the archive.

**How it showed.** A standby was dumped, skipped some cuts by a later base, and was promoted. Its first shard was restored from that dump, and 50 of 50 later writes on the other were undone.

**Cause.** The first fix kept the dump's token, and trusted it to be below the clients'. But a token rises with each cut loaded, and the dump's standby loaded cuts that the real one had skipped.

**Fix.** It no longer reasons about tokens. It sends no write to a shard whose load has ended, and loads the others from a base, as after any restart. Noting the token in the archive would have left the other shard behind whenever the two differed.

**Cost.** It stays closed while it reads a base, and until no worker runs an earlier release.

**Test.** `a_standby_that_opens_again_leaves_an_intact_shard_alone_whatever_its_token`.
