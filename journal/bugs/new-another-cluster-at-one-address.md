# With another cluster at one of its addresses, a starting worker sometimes exited

## How it showed

Once in six starts, a worker with `--cluster-id` said "that store belongs to another cluster", though most of its addresses were right.

## Cause

A client believed whichever address answered first. Without `--cluster-id` it would have joined the stranger.

## Fix

With an id, other clusters' nodes are passed over, and the worker exits only if another cluster has every address. Without one, a client takes the cluster
at most of its addresses, or else the only one that answers.

## Test

`a_worker_passes_over_another_cluster_at_one_of_its_addresses`, in `crates/cli/tests/end_to_end/lifecycle.rs`. Without the fix it failed with "it gave up".

## Cost

A client with no id waits for most addresses, or for a second if they are silent.
