# 55. `stores remove` and `replace` waited for ever if `--stores` listed only the live nodes

## How it showed

After node 2 was removed, a command was given nodes 0, 1, 3 and 4. It said "it has no leader" of each group that node 3 led, on a healthy store.

## Cause

If the first node to answer was at the place of its index, the whole list was taken to be in order. So node 3 was dialled at node 4's address.

## Fix

An operator's command greets every address, and uses one only for the node that answered there. The rest come from the nodes. A list that spans two clusters is refused.

A worker's list is still meant to be in order, and a worker does not wait for every answer. But if the list has an address that the nodes know at another
place, the worker now uses their list instead.

## Test

`a_list_with_a_gap_is_not_taken_for_the_order_of_indexes`, in `crates/store-node/tests/store/operation.rs`. Without the fix, node 3 had node 4's address.
`an_operator_may_list_any_nodes_in_any_order_and_by_any_name` covers the commands' new way in.

## Cost

A command starts up to a second later if a listed address is silent.
