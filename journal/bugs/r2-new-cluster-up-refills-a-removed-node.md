# `cluster up` gave replicas back to a removed node

## How it showed

An independent check of the operator's tools grew a local cluster, removed the new store node, and ran the same `cluster up --stores 4` again.

## Cause

It added every node beyond the founders, each time.

## Fix

`cluster.json` notes which nodes still await their replicas. So a growth that was interrupted is still finished by the same command.

## Test

`cluster_up_gives_replicas_to_a_new_store_node_and_not_to_a_removed_one`.
