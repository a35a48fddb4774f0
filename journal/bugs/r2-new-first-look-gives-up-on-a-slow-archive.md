# An old primary served after a start, because its archive was slow

**Found by** an independent check of the promotion handshake.

**How it showed.** With S3 taking 0.6 s for each call, a restarted primary took some 600 payments beside its promoted standby.

**Cause.** The look for a claim is several calls in turn. They had 1 s together, after which the archive counted as out of reach.

**Fix.** A look is one round trip, and one that fails is made again. They have 10 s after a start, and 5 s after a freeze, while the engine keeps its tenure.
There must be a limit, since an outage of the archive must not stop the cluster. An archive that is slower [cannot be told from one that is out](../standby.md#a-primary-that-cannot-read-the-archive).

**Cost.** While the archive is out, a worker starts or wakes that much later.

**Tests.** `a_primary_that_is_started_waits_for_a_slow_archive_but_not_for_ever` and `a_worker_that_wakes_waits_for_a_look_that_began_since_but_not_for_ever`.
