# A late batch changed keys after a restore was abandoned

**Found by** an independent check of the operator's tools.

**How it showed.** A worker was paused with a batch in its socket. It woke after `restore --abandon`, and 100 keys changed with no workflow run.

**Cause.** A worker took batches by its last view. The end of a load stops its token from making rows, but not from changing those that the load has made.

**Fix.** A worker asks the store just before each try. That leaves a write which is already on its way to the store, or a pause between the answer and the write. Stopping those takes a new rule in both stores' merges. Stamping every row anew would make `--abandon` as slow as the restore, and would miss tombstones.

**Cost.** Two reads of the view for each batch.

**Test.** `a_worker_that_has_not_heard_that_a_restore_was_abandoned_loads_no_more_of_it`. Expected to fail: `a_write_that_reaches_the_store_after_a_restore_is_abandoned_changes_nothing`.
