# An import exited with 0 after the store had lost half of it

**Found by** an independent check of faults during recovery.

**How it showed.** Two store disks were lost halfway through an import, and the operator went on without them. The command retried through that, and counted every key as imported.

**Cause.** It asked only whether the outcome of its first, empty batch was still there. The surviving disk had that.

**Fix.** It compares the store's incarnation before and after, as `each` does.

**Cost.** On PostgreSQL every restart of a primary is a new incarnation, so an import that spans one must be run again though it lost nothing.

**Test.** `an_import_fails_if_the_store_may_have_gone_back_beneath_it`.
