# The feed lacked the first second after the archive was started over HTTP

**Found by** an independent check of the clients.

**How it showed.** Payments that followed the answer to `PUT /v1/archive` were not in the feed, and no gap was named.

**Cause.** The call was answered once the setting was stored. The feed begins after the first cut, which is chosen later.

**Fix.** The call waits up to 4 s for that cut.

**Cost.** About a second for that call.

**Test.** `the_feed_has_all_that_commits_once_a_start_is_answered`.
