# The store's commands lost more than their operator was told

All four are fixed, and so is [a narrower case](#what-was-left) that they left. The last two fixes were first made in `be07cf92`, and taken out because three tests failed. Each of those failures was the test's or the runbook's.

## `--create` on a majority started a group empty

**Cause.** It [passed for a retry of the first creation](r2-create-vouches-for-a-lost-disk.md) if no other replica had seen an election.

**Fix.** That exception is deleted. **Cost.** A botched first creation is mended by creating every founder again.

**Test.** `a_majority_that_is_created_again_waits_though_the_rest_never_saw_an_election`.

## a split beside a stopped replica destroyed its history

**Cause.** The new child on that node was filled from the other history, and its parent later ceded half its keys to it. On real processes that destroyed 37 of 60 writes
which the operator then chose to keep, with no warning. A split before the fork, or after the node was replaced, lost none.

**Fix.** `stores spread` is refused while a node that is in use has a stopped replica. Healing already waited before it split records.

**Test.** `no_group_is_split_beside_a_replica_that_has_stopped`.

## `go-on-without` lost keys of any age

**Cause.** A replica knew when [every log is from before its group was filled](new-child-goes-back-to-before-it-was-filled.md), but dropped that check once any node was given up on.

**Fix.** The replica keeps waiting until `--accept-lost-keys` names its group, and its status shows the loss first. The replica enforces that, so an earlier release's command cannot lose the keys either.
`Client::accept_lost_keys` at first returned `Ok` when it had told nobody. It now refuses a name that no replica reports, and it has the command's refusal too, so that the simulation tests that.

**On real processes,** with one replica and a disk that was copied just before a split filled it, the earlier program lost 53 of 300 keys and exited with 0. This one refused, and named `records-3` and a sixth of the keys. With the flag it lost the same 53.

**The test that failed.** `an_operator_is_warned_of_lost_keys_before_giving_up_on_any_node` turned healing off after its nodes had started, which does nothing. Balancing moved the journals to the three nodes whose disks the script then destroyed.

**Tests.** That one, and `a_child_that_goes_on_from_an_old_copy_of_a_disk_loses_no_key_from_before_it`.

## Removing a node made its history impossible to keep

**Cause.** A node with a stopped replica [erased its other replicas](r2-27-moved-replica-cannot-be-put-back.md) as they moved away.

**Fix.** A node erases nothing while any of its replicas has stopped. **Cost.** Its disk stays full until an operator chooses.

**On real processes,** after a split, a fork in 8 groups of 11, a replace and another split, the earlier program erased the three other groups and never served again. This one kept all 64 keys of the chosen history, also through a later split.

**The tests that failed.** `a_stopped_replica_that_is_moved_away_is_kept_until_its_node_is_given_up_on` asserted the erasure, and now asserts that nothing is erased.
The test on real processes waited for advice from the chosen node, whose marker lets it start with no operator: the emptied nodes give the advice. It also showed three gaps in the runbook, which now covers them:

- With its placement map deleted, the chosen node may learn of a child only once the parent has started. That child then waits too, so `go-on-without` must be run again.
- The emptied nodes' markers remember the groups that the other history added. The next split used those names again, and its groups waited for an operator, who loses nothing by going on.
- A running worker has the other history's placement map, and could pass it on. We did not see that happen, but the workers are now stopped too.

**Tests.** `an_operator_can_keep_the_history_of_a_stopped_replica_that_was_moved_away`, in which only one group forks.
`the_history_of_a_stopped_node_can_be_kept_after_it_is_replaced_and_the_store_has_split` follows the runbook on real processes, but every group forks in it.

That test's fixture was flaky too. In 2 runs of 9, node 0 came back with the later term in some group, won its election and stopped the other two, so `stores replace` waited for ever. The fixture now restarts those two until their terms are the later.

### What was left

We tried deleting the emptied nodes' markers, to spare the next split its wait. That lost keys in 1 run of 9. With the placement map gone, a parent that replays its log announces its child as new.
An emptied node with no marker believes that [it has never joined that group](../../crates/store/src/rollback/notes.rs), so two such nodes start it empty without waiting for the chosen node, whose replica stays stopped with the keys.
The runbook then said to keep the markers, but a reboot loses them. [That is now fixed](r3-lost-map-starts-a-group-empty.md).

## A crash that was seen on the way

It was [a loss of its own](r3-forked-log-is-truncated.md).
