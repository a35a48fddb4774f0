# An old primary served after a start, because its archive was slow

**Found by** an independent check of the promotion handshake.

**How it showed.** With S3 taking 0.6 s for each call, a restarted primary took some 600 payments beside its promoted standby.

**Cause.** The look for a claim is several calls in turn. They had 1 s together, after which the archive counted as out of reach.

**Fix.** After a start they have 5 s. There must be a limit, since an outage of the archive must not stop the cluster.

**Still open.** An archive that is slower than that. And the look after a freeze keeps its 1 s: it holds up the engine of a worker that has a tenure, and a longer wait there was not tried.

**Cost.** While the archive does not answer, a worker takes up to 4 s longer to start.

**Test.** `a_primary_that_is_started_waits_for_a_slow_archive_but_not_for_ever`.
