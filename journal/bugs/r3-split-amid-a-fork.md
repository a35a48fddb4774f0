# A split amid a fork mixed the two histories

It was found while [a lost placement map](r3-lost-map-starts-a-group-empty.md) was mended, and has been seen only in the simulation.

## Cause

A split is [refused beside a replica that has stopped](r3-10-commands-lose-more-than-they-say.md), or a node that is down. But a split that had passed that check went on. If node 0 was then lost with the only copy
of some writes, the others filled the child from their history. When node 0 returned, its parent stopped, but its child had no entry to be contradicted, and copied theirs.

If the operator kept node 0's history, the [repair](../../crates/store/src/control/splits/repair.rs) found a full child whose parent did not know of it. It took that for a parent that had gone back, and had it cede those keys.
That lost 55 keys of 100, and as many when the child was on three other nodes.

## Fix

The check is now [made before each page](../../crates/store/src/control/splits/one_history.rs), by the parent's leader. Nothing new is stored or sent.

| Rule | Why |
|---|---|
| Each voter of the parent has matched the leader's log, or shows a backlog that the leader has all of. | Whichever voter an operator later keeps, it had no other history when the page left. |
| A page that has been released is sent without that check. | No group serves it until it arrives. |
| A removed node that is still a member of the child must show that it has no stopped or uncompared replica. | It erases nothing while it is stopped, so it would keep the child. |
| `stores add` refuses a node that has a stopped replica. | It would be given a child that was filled after it left. |

**Cost.** A split of records pauses while one of the parent's nodes is down, until that node is back or replaced. It used to finish. Every key is served meanwhile, but the parent
frees no deleted keys. A page also waits up to 100 ms for a slow voter, before that voter is asked for its backlog. We did not measure that on real processes.

**Tests.** `a_history_that_forked_amid_a_split_can_be_kept_whole` and the three after it. The first used to wait for the split to end without node 0, and now gives it 20 s.
The planted bug is `split-waits-for-no-voter`.

## What else was considered

- **Log that a history was chosen, and empty a child that is further on.** That was the first sketch, and no split would wait. But it needs a new entry and a way to erase a group and its descendants.
  And a node that is kept before its fork is found never stops, so it does not know that it was chosen.
- **Record in the child where it was filled from.** An old copy of the parent may commit a last entry that was never acknowledged, and then looks forked. To empty the child for that would lose every write since the split.
- **Wait only for each voter to match.** A voter whose log hangs never does, and `a_spread_ends_though_a_log_hangs_once_it_has_begun` needs the split to end. Backlogs alone failed that test too,
  since the hung replica of a new group has an empty log. An empty log now counts as no history.

## What it does not cover

The rule speaks of the disks that the voters have as a page leaves. If a parent's disks are later put back to before the split, it cedes those keys at the next succession, as it always has.
If their markers go back too, no succession begins at once, and by our reading a write that the parent takes for those keys meanwhile is lost then. We have no script for that.
