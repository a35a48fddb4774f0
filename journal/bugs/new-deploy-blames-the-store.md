# A deploy at a worker that lacked the current code said that the store did not answer

## How it showed

A `deploy` went to a worker that could not load the current deployment. It timed out with "the store did not answer in time", though the store was well.

## Cause

To tell which workflows would be removed, a worker waits until it serves the current deployment. That wait shared its message with the call to the store before it.

## Fix

It has its own, which says that nothing was deployed, and to ask another worker or pass `--allow-removing`.

## Test

`a_deploy_at_a_worker_with_no_code_does_not_blame_the_store`, in `crates/worker/tests/worker/cluster.rs`. It saw the old message.

## Cost

None. The refusal still comes only at the timeout, since the code may only be slow to load.
