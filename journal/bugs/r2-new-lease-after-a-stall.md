# After a stall, a worker's next lease of events was far too long

**Found by** an independent check of the clients.

**How it showed.** Events that were leased for 1 s came again after 4.8 s.

**Cause.** A lease [gets a margin](r2-new-slow-consumers-starve.md) by how long the last took, and kept it though it was not needed.

**Fix.** A margin that proves over twice too large is cut before the events are given.

**Cost.** Two more steps for the first quick call after a slow one.

**Test.** `a_lease_that_follows_a_slow_one_lasts_no_longer_than_was_asked`
