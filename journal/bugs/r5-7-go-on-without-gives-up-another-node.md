# Going on without one node gave up another's only copy

An independent check of the core found it on real processes. A replaced node had the only copy of some writes, and the operator later went on without a different node.
When the first was started to be compared, it set its data aside as damaged, and logged that this could be deleted.

**Cause.** `Fork::found_overruled` took any skip of terms for the operator's word about this node.

**Fix.** The placement map records whom each group went on without, and at which term. A replica gives its data up only if it is named there with a term above its last commit. Otherwise it stops, and asks.
We did not put the record in the log, since a replica that has been overruled takes no entries, and the map reaches it anyway.

**Cost.** A node that the last release went on without has no record, so it stops and needs `go-on-without` once more.

**Test.** `going_on_without_one_node_gives_up_no_other_nodes_only_copy`. The planted bug is `any-skip-gives-a-node-up`.
