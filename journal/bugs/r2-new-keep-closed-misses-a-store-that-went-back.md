# `restore --keep-closed` said that all was restored, with keys missing

**Found by** reading, and by an independent check of the operator's tools.

**How it showed.** A run was paused, the store went back, and a second run began the load again and was killed. The first woke and exited with 0. An export lacked about 13,000 of 300,000 keys.

**Cause.** [Only a step names the store's incarnation](r2-new-paused-restore-ends-a-later-one.md). This flag leaves out the last step, and the errors of those that note progress are dropped.

**Fix.** The run ends with a step that changes nothing, and heeds its answer. So it also fails if the load was abandoned or opened meanwhile, where it said that the cluster stays closed.

**Cost.** One more call.

**Test.** `a_restore_that_is_kept_closed_fails_if_the_store_has_gone_back_beneath_it` and `a_restore_that_is_kept_closed_fails_if_another_has_opened_the_cluster`.
