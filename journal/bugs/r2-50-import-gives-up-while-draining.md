# `import` and `restore` gave up while the workers were making progress

**Found** as [what an earlier fix left](new-batches-crowd-each-other-out.md#what-is-left), when the store's links dropped to about 3 Mbit/s during a fast load.

**Cause.** The command heard only timeouts, as from a store that is down.

**Fix.** A worker's status has `store_progress`, which changes while long messages are crossing to or from the store. Before it gives up on a batch, the command asks its workers, and goes on if that has changed.
It may be only other clients' traffic, so that excuses 40 failures in a row at most.

In one run each on real processes, every store node's link fell to 3 Mbit/s amid an import of 100 MB. Before, it gave up after five minutes. Now it ended in 586 s.
Workers were still fenced six times. A restore shares the code, and was not run so.

**Cost.** A store that went silent during a load is given up on one timeout later.

**Test.** `batches_wait_for_workers_that_drain_very_slowly` was expected to fail, and its model now shows progress. `progress_that_stops_or_gets_no_batch_through_is_given_up_on` guards the bound.
