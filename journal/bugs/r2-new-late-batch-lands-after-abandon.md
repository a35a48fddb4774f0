# A late batch changed keys after a restore was abandoned

**Found by** an independent check of the operator's tools.

**How it showed.** A worker was paused with a batch in its socket. It woke after `restore --abandon`, and 100 keys changed with no workflow run.

**Cause.** A worker took batches by its last view. The end of a load stops its token from making rows, but not from changing those that the load has made.

**Fix.** A worker asks the store just before each try. That left a write which is already on its way, or a pause between the answer and the write.
So from cluster version 25 a batch is a request of its own, `Load`, which a record group ignores once it has logged the end of the load. A child inherits that with its pages.
On PostgreSQL the statement locks the floor of tokens, which the end raises. So a batch that waits inside the server holds the end up, and cannot commit after it.

A rule for every write-back could not tell a batch from a late release of a key, whose token may be as low. Stamping every row anew would make `--abandon` as slow as the restore, and would miss tombstones.
A standby's batches are still write-backs.

**Cost.** Two reads of the view for each batch, a request in the format, and on PostgreSQL a shared lock on one row for each statement.

**Test.** `a_worker_that_has_not_heard_that_a_restore_was_abandoned_loads_no_more_of_it`, `a_write_that_reaches_the_store_after_a_restore_is_abandoned_changes_nothing`, `a_late_batch_changes_no_record_of_a_load_that_has_ended` for every store, `a_load_that_ends_amid_a_handover_takes_no_late_batch_at_parent_or_child` and `a_batch_that_is_stuck_in_the_server_changes_nothing_once_its_load_has_ended`.
