# A standby whose shard was loaded again lacks events or timers

**Found by** two independent checks of [that reload](r2-new-later-shard-is-not-loaded-again.md).

**How it shows.** A promoted standby's shard is restored from before the promotion, and a second fault comes during the reload. In some runs about one topic in eight then gave no events while the check waited.
In one run, 35 of 269 timers did not run, and 36 ran twice. Every payment was there, and the status said that it had every commit.

**Cause**, not confirmed. The reload links nothing, and leaves that to the check of the queues, which may have run too soon.

**Fixed since**, by [checking only an open cluster](r3-09-half-loaded-cluster-answers.md). The reload stays, since without it half of the payments were lost.
