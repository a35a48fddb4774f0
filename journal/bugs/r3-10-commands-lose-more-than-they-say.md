# The store's commands lost more than their operator was told

Two of four are fixed. Fixes for the other two are in commit `be07cf92`, which is in the history but not in the tree.

## Fixed: `--create` on a majority started a group empty

**Cause.** It [passed for a retry of the first creation](r2-create-vouches-for-a-lost-disk.md) if no other replica had seen an election.

**Fix.** That exception is deleted. **Cost.** A botched first creation is mended by creating every founder again.

**Test.** `a_majority_that_is_created_again_waits_though_the_rest_never_saw_an_election`.

## Fixed: a split beside a stopped replica destroyed its history

**Cause.** The new child on that node was filled from the other history, and its parent later ceded half its keys to it. On real processes that destroyed 37 of 60 writes
which the operator then chose to keep, with no warning. A split before the fork, or after the node was replaced, lost none.

**Fix.** `stores spread` is refused while a node that is in use has a stopped replica. Healing already waited before it split records.

**Test.** `no_group_is_split_beside_a_replica_that_has_stopped`.

## Open: `go-on-without` loses keys of any age

**Cause.** A replica knows when [every log is from before its group was filled](new-child-goes-back-to-before-it-was-filled.md), but drops that check once any node is given up on.

**What was tried.** The replica keeps waiting until `--accept-lost-keys` names its group, and its status shows the loss first. The test that is expected to fail then passed.
But with three replicas, `an_operator_is_warned_of_lost_keys_before_giving_up_on_any_node` never became ready, and we do not know why. Turning healing off in it, and having its
client learn of every node first, did not help. `Client::accept_lost_keys` also returns `Ok` when it has told nobody.

## Open: removing a node makes its history impossible to keep

**Cause.** A node with a stopped replica [erases its other replicas](r2-27-moved-replica-cannot-be-put-back.md) as they move away.

**What was tried.** A node erases nothing while any of its replicas has stopped. The test that is expected to fail then passed.
`a_stopped_replica_that_is_moved_away_is_kept_until_its_node_is_given_up_on` asserts that erasure, and must change with the fix. On real processes, after a split, a replace and
another split, the test of keeping the stopped node's history failed once the other nodes were emptied. That was not traced.

## A crash that was seen on the way

A node that returned with a forked log panicked with "a log only grows at its end", in `raft/log/mod.rs`, once in about 15 runs. The steps are those of `Lab::fork` in
`crates/cli/tests/end_to_end/forks.rs`. A guess: the assertion compares whole log ids, and the forked log's last entry has a higher leader than the next entry that it is sent.
