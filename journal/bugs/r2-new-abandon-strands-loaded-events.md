# Events that were loaded did not come after `restore --abandon`

**Found by** an independent check of the operator's tools.

**How it showed.** A backup with 75,000 topics was loaded with `--keep-closed`, and opened with `--abandon`. Over a quarter of them gave nothing until the worker had been restarted several times.

**Cause.** A restore leaves the links to its chunks in the outboxes of the first tenures. Only its last step had those count as retired, so after `--abandon` each waited until a worker had used that number and ended.

**Fix.** Whoever opens an abandoned restore reads the loaded registry, once the record groups take no more batches, and has the tenures in it count as retired.

**Cost.** One read.

**Test.** `no_worker_is_given_a_tenure_whose_outboxes_an_abandoned_restore_has_loaded`.
