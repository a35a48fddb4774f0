# A worker was dealt the core that takes the disk's interrupts

**Found by** an independent check of the benchmarks: about one `steady` run in four at 200,000 a second had a p99 of 150 to 2,600 ms, and some left requests unanswered.

**Cause.** A local cluster that fills a machine keeps each worker to three cores, from a place that its port decides. The disk sent all its interrupts to one core, and 15 of the 32 places gave that to a worker. An engine's thread that ran there lost about a third of its time, and fell behind.

**Fix.** A core with over four times its share of the devices' interrupts is dealt last, so it goes to the store and the rest.

**Test:** `no_worker_is_dealt_the_core_that_takes_the_disks_interrupts`.

A worker that is started some other way can still run on such a core, and one run of seven still had much work refused. See [the runs](../collapses.md#the-disks-interrupts).
