# A batch whose client had stopped held others for as long as it had asked

**Found** in a review of what [confirming batches](../confirmed-batches.md#what-it-costs) had left open. Its keys, and any deploy or snapshot, waited out a timeout that its sender chose. Jobs two steps behind it also filled the window.

**Cause.** Only the batch's deadline ended a hold, and only jobs that shared a key with it were excused.

**Fix.** After 2 s an unconfirmed batch gives way, if a job, another worker, a deploy, a snapshot or a promotion waits for it. It writes nothing, and its client sends it again.
A bound for every batch was dropped once, for slow links' sake, so one that holds nobody up keeps all its time. Jobs are excused along the whole chain of keys that are promised to those before them.

**Cost.** A client that takes over 2 s to confirm cannot import over keys that are in constant use.

**Test.** `a_batch_whose_client_has_stopped_gives_way_however_long_its_timeout`, `nor_does_a_deploy_or_a_snapshot_wait_for_it` and `jobs_two_steps_behind_a_held_batch_leave_the_window_too`.
