# A worker forgot a standby's claim at a failover

**Found by** an independent check of the fixes to promotion and the archive.

**How it showed.** A worker read the claim while PostgreSQL was down. That came back while the archive was out of reach, and the old primary took payments.

**Cause.** A worker that started afresh got a new lookout.

**Fix.** [The lookout lasts as long as the process](r2-new-failover-waits-for-the-archive.md), and tells each incarnation of the claim.

**Cost.** None.

**Test.** `a_worker_that_has_read_the_claim_remembers_it_after_a_failover`.
