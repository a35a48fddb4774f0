# `stores replace` said that an only copy could go

An independent check of the core found it on real processes. A node had the only copy of some writes, and the operator could reach it, but its peers could not.
`stores replace` said that it "has none, and can be stopped", which the manual gives as leave to delete its folder. By reading, `stores add` of such a node would also have overwritten its replicas.

**Cause.** Both commands looked for stopped replicas, and not for those that had never been compared.

**Fix.** A removal says that a node can be stopped only once it keeps nothing uncompared. No move goes to a node that keeps an uncompared replica of that group. Each waits up to 10 s for the comparison, which usually takes a moment.

**A wait with no end.** If the returning history won an election, it stopped the other replicas, and `stores replace` said "it has no leader" for ever. A move now fails, and says to choose a history, if a group's stopped replicas leave it no majority.

**Cost.** One more status call for each move. A node whose replicas can never be compared must be started on an empty folder before it is added again.

**Tests.** `a_node_that_has_not_been_compared_is_neither_let_go_nor_added_again` and the two after it. The planted bugs are `uncompared-node-is-let-go` and `move-waits-for-a-stopped-majority`.
`the_history_of_a_stopped_node_can_be_kept_after_it_is_replaced_and_the_store_has_split` again compares every value, before and after a further split.
