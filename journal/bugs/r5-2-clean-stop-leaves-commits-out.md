# A clean stop left payments out of the archive

**Who found it.** An independent check of the operator's tools.

**How it showed.** The bucket answered 503 for 12 s, and every worker got SIGTERM. They left after 3 s, and a restore lacked 20 of 30 payments.

**The cause.** A worker with a small backlog supposed that another would upload it from the journal. It also gave up after 3 s of silence from the store.

**The fix.** It waits until there has been no progress for a minute, whatever is out, as the manual always said. We considered leaving early if another worker stays, but no worker can know that: each may get its signal a moment later.

**What it cost.** With the archive on, a stop takes a minute while the bucket or the store is out. Stop workers before their store.

**Test.** `a_clean_stop_waits_out_a_short_outage_of_the_archive_or_of_the_store`.
