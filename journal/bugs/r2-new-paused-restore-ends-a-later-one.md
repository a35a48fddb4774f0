# A paused restore opened the cluster that a later run was still loading

**Found by** an independent check of faults during recovery.

**How it showed.** A restore was paused, the store went back, and the operator ran the restore again. The first run woke, sent its last parts and opened the cluster. Both exited with 0, and keys were missing.

**Cause.** A load was in doubt only until some run began it again. After that, nothing told the first run's steps from the second's.

**Fix.** A worker names the store's incarnation in its answer to a step, and a run gives that back with each later one. A worker serves one incarnation only, so its refusal has no race. A check by the command alone would have had one: it can be paused between the check and the step.

**Cost.** None.

**Test.** `a_run_from_before_the_store_went_back_cannot_end_the_restore_that_began_again`.
