# A stopped replica's history cannot be put back in service once its group has moved

This is [closed since](r3-10-commands-lose-more-than-they-say.md), by a simpler means than any below.

## How it showed

It was left over from [an earlier bug](new-all-nodes-set-data-aside.md#a-stopped-replica-that-is-moved-away). An independent review of the known issues found that it broke the promise that an operator can keep either history.

## Cause

The only way to choose one node's history is to empty all the others. After `stores remove`, that node is no member of the group, and has erased the replicas that had not forked, so emptying the others loses those groups altogether.

## What was tried

Commit `dc0fbfb7` added `leaseflow go-on-from INDEX`. Each stopped replica of that node logged a membership of itself alone, in a later term than the other history's, and spread that with a new incarnation.
The former members stopped and kept their data, and healing gave the group its other replicas. Its simulations passed, with power cuts, but in them only one group had forked, and none had split.

An independent check on real processes found four bugs in it:

| What happened | Why |
|---|---|
| After a split, 30 of 60 chosen writes were destroyed, with a clean `status`. | The children had been filled from the other history, and had not stopped. The chosen parent ceded its keys to them, and deleted the only copy. |
| Commits that were acknowledged after the command had exited with 0 were lost. After a kill, groups of both histories served together. | It answered before anything was on a disk, and each group changed by itself. |
| The cluster hung, in 6 runs of about 25. | [A deposed leader's commit was applied](r2-new-deposed-leaders-commit-is-applied.md). That is mended. |
| `stores balance` was refused afterwards. | It counts only nodes that have a replica. |

So the command was taken out before any release. A right one must stop the other history on every node first, change all groups as one, and fill again or refuse any group that has split since. That is a protocol of its own.

| Other option | Why not |
|---|---|
| Refuse to move a stopped replica | The group would stay a replica short, and a fork may be found only after the move. |
| Lift the stop once every member is emptied | Three whole nodes may have all the copies of some other group. |
| Keep two former members as voters | They have a majority and a leader of their own, and would go on serving the other history. |

## Test

`an_operator_can_keep_the_history_of_a_stopped_replica_that_was_moved_away` follows the runbook after the move, and was expected to fail.
