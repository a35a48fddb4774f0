# A primary that had read the claim served briefly when its store was back

**Found by** an independent check of the promotion handshake.

**How it showed.** A standby was promoted during an outage of the primary's store. When that ended, the primary acknowledged up to 104 payments that the standby lacks.

**Cause.** Engines learned of a claim only from a view, and requests raced the calls that put it in the store. Only two workers looked.

**Fix.** [Every worker looks, and stops by itself](../standby.md#each-worker-stops-by-itself). `archive start` was the one command that a yielding primary still took, and it is now refused too.

**Cost.** Two small reads a second for each worker, and a lock and a reading of the clock for each poll of the engine while the archive is on.

**Tests.** `a_primary_whose_store_is_out_stops_once_it_has_read_the_claim`, `a_commit_that_is_durable_only_once_the_standby_may_have_opened_is_not_acknowledged`, and the handshake's simulation.
