# A worker that had yet to join was believed about the id window

## How it showed

During failovers of PostgreSQL, `leaseflow id-window` exited with 0 and said "ids are kept for ever" in 123 runs of 826, on a cluster that kept them for
ten minutes. `leaseflow status` said "Nothing is deployed". `restore` reads the window in the same way, and could have replaced one that an operator had set.

## Cause

They took the view in one worker's status for the cluster's. It is empty until the worker has joined, which is now after every
[fresh start](02-worker-outlives-its-store.md), and for as long as any shard is down then.

## Fix

`Client::view` takes a view only from a worker that has a tenure, and gets that view from the store. It tries each in turn, and fails if none has joined in time. `status`, which must work with no
store, speaks only for its worker while that is not ready.

At first a tenure was enough. But a worker that is cut off, or is waiting to start afresh, keeps its tenure and its last view for as long as that lasts.
Nor was it enough that the store then answered some other call, since that call waits out a short outage.

## Test

`a_worker_that_has_yet_to_join_is_not_believed_about_the_window`, in `crates/cli/tests/end_to_end/id_window.rs`. Without the fix, the command said "for ever".
So it did in `a_worker_that_has_lost_the_store_is_not_believed_about_the_window`, with the first fix,
and `a_worker_that_finds_the_store_again_does_not_give_the_id_window_from_before`, in `crates/worker/tests/worker/http.rs`, found no window with the second.

## Cost

One more request for each view, and `id-window` fails while the store is down.
