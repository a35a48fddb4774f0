# 12. A running `stores spread` put groups on nodes that had been removed meanwhile

## How it showed

`stores remove 3 4 5` succeeded during a long spread, which then created groups on just those nodes. The docs say to delete their folders.

## Cause

`spread` listed the nodes once. Neither it nor a parent's leader knew of removals, and `remove` did not know of groups yet to come.

## Fix

Each command that moves replicas has an *aim*: the nodes that are to have them, under a revision that rises. The placement map spreads it.

- Before it succeeds, the command logs its aim in every group. A group then creates no child outside it. That is decided as the entry is
  applied, so no change of leader gets round it.
- The reply shows every child that the group made before. The command empties those too, and goes round until it finds none.
- A new group is given the aim before any keys, so its own children are bound too.
- `spread` places groups by the latest aim. If a parent knows a later one, it plans afresh and goes on.

The set of nodes that were ever dismissed would not have done: a removal can be given up.

## Test

`a_spread_that_is_under_way_puts_no_group_on_a_node_that_was_removed_meanwhile` and `a_spread_that_begins_amid_a_removal_keeps_off_those_nodes`, in
`crates/store/src/simulation/operators.rs`. Without the fix, the first left `journals-3` wholly on removed nodes, and the second gave them `journals-1`.

## Cost

One more entry in each group's log for each command. The placement map, a group's state and the request for a move have a new field.
