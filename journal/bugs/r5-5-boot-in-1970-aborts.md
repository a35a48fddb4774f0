# A worker that booted in 1970 aborted sound payments

**Found by** an independent check of time, queues and layers.

**How it showed.** Runs with `afterMs` threw for a time before 2001, and so used their ids up.

**Cause.** The rules for times were checked against a `tx.now` that was in doubt.

**Fix.** Before any such rule throws, the runtime asks where a delay would start, which makes the run `unavailable` if the time is not known. Correcting only `afterMs` first would have left `atMs`, `expiresAtMs` and the limit of ten years.

**Cost.** A run that breaks such a rule waits for a reading.

**Tests.** `no_time_is_refused_by_a_clock_that_is_in_doubt`.
