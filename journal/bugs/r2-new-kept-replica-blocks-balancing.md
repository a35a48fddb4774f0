# One replica that could not be compared held up all balancing and splitting

## How it showed

An independent check suspected it from reading, and a test of the controller's decisions showed it: healing waited for good for a node that was ready.

## Cause

A node counted as not ready while it had a replica that had moved away and was not yet compared. That took seconds, until [erasing came to need proof](r2-27-replaced-node-erases-the-only-copy.md), which may never come.
If the node came back before all its groups had moved, it is still in use, and balancing and splitting wait for every such node.

## Fix

A node in use [counts as ready](../../crates/store/src/control/healing/survey.rs) whatever it keeps. The controller never moves a group onto a node that keeps an uncompared replica of it.
A node that is not in use still gets nothing until all its replicas have been compared, so that its history stays whole.

## Test

`a_node_in_use_that_keeps_an_uncompared_replica_takes_its_share_of_the_other_groups`

## Cost

None.
