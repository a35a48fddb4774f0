# A second restore of an archive revived a revoked token

**Found by** an independent check of [the first fix](r2-38-restore-revives-tokens.md).

**How it showed.** A lost cluster's archive was restored, a token was revoked at the new cluster, and the same archive was restored again. The token was good there.

**Cause.** An archive that was neither stopped nor promoted from was taken to have heard of every revocation. But its cluster can go on unknown to it, by a restore or by a stop while it is out of reach.

**Fix.** No source gives its tokens without `--with-tokens`. Marking the archive at each restore was the alternative. That needs write access to restore, and misses the stop.

**Cost.** After a disaster, programs need that flag or new tokens.

**Tests.** `a_second_restore_revives_no_token_that_was_revoked_after_the_first`, and `no_source_gives_its_tokens_unasked_and_a_live_archive_gives_none_that_was_revoked`.
