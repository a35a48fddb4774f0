# Three of the store's commands lost more than their operator was told

Each had a test that was expected to fail. Each had been left open because its fix refuses something that used to work.

## `go-on-without` lost keys of any age

**Cause.** A replica knew when [every log was from before its group was filled](new-child-goes-back-to-before-it-was-filled.md), but dropped that check once any node was given up on. The operator had accepted only the loss of the last writes.

**Fix.** The replica keeps waiting until `--accept-lost-keys` names its group. Its status shows the loss before any node is given up on, from the reports that it has, so the command refuses before it changes anything.
To refuse those keys for ever would stop every export, and leave no way to save the rest.

**Cost.** The warning may be needless, if a node with a newer disk is only slow, or the parent has gone back too. If every node that knows of the split's end is given up on, no replica can warn.

## `--create` on a majority started a group empty

**Cause.** It [passed for a retry of the first creation](r2-create-vouches-for-a-lost-disk.md) if no other replica had seen an election.

**Fix.** That exception is deleted. **Cost.** A botched first creation is mended by creating every founder again.

## Removing a node made its history impossible to keep

**Cause.** A node with a stopped replica [erased its other replicas](r2-27-moved-replica-cannot-be-put-back.md) as they moved away. To keep its history, every other node is emptied, so those groups were on no disk.

**Fix.** A node erases nothing while any of its replicas has stopped. `stores spread` is refused while such a node is in use: a child there would be filled from the other history, and its parent would later cede half its keys to it. On real processes that destroyed 37 of 60 chosen writes, with no warning. A split before the fork, or after the node was replaced, lost none. Healing already waited before it split records.

**Cost.** That node's disk stays full until an operator chooses.

## Two messages

`stores replace` and `remove` say to keep a dead node's folder. `go-on-without` says to keep the folder that it gave up on, and to list the tokens, since a revocation may be among the lost writes.

## Tests

`a_child_that_goes_on_from_an_old_copy_of_a_disk_loses_no_key_from_before_it`, `a_majority_that_is_created_again_waits_though_the_rest_never_saw_an_election` and `an_operator_can_keep_the_history_of_a_stopped_replica_that_was_moved_away`.
`crates/cli/tests/end_to_end/giving_up.rs` has the first and the last on real processes.
