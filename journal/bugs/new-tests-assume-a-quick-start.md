# Two kinds of test assumed that a new cluster answers within 1.5 s

## How it showed

At a load of 250 on 32 cores, `going_on_without_a_store_node_while_a_worker_is_frozen` kept every promise, and failed because no job had committed before its fault.
Other fault tests had failed so before. And `a_batch_that_is_delivered_after_its_import_has_ended_undoes_nothing` waited in vain for its proxy to hold a batch.

## Cause

`verify` injected its first fault after 1.5 s, whatever had happened by then. So it could pass with a first fault that had no commit to lose, which the tests rightly refuse.

The import has 1.5 s for each step, and makes a transaction before it sends any batch. The store was slow just then, so it most likely ended there. Its output was not kept.

## Fix

`verify` also waits for a job to commit before its first fault, and fails if none does. An import that says that nothing was imported, before the proxy holds anything, is begun again.
No assertion or limit of those tests has changed. Later faults still follow a fixed calm.

## Test

Those tests. The failure needs a starved machine, and no test brings it about.

## Cost

None.
