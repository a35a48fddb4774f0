# `cluster up --stores 1` and then `--stores 3` left one replica

## How it showed

The second command exited with 0, and showed three store nodes. The loss of any of them would have lost data.

## Cause

A store's number of replicas is fixed when it is created. Growing only spreads them.

## Fix

Growing such a cluster to three nodes or more is refused before anything changes, unless `--replicas` was chosen with `--store-flag`. Growing from three
nodes to five says that there are still three replicas.

## Test

`a_cluster_with_one_replica_does_not_grow_to_look_like_one_with_three` in `crates/cli/tests/end_to_end/operations.rs`. Without the fix it exited with 0.

## Cost

None
