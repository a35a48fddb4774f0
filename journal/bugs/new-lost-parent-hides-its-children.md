# A group with no majority hid the groups that were split from it

## How it showed

After `stores spread`, a worker that started while a group was out could reach no key in that group's children, though they were well. Nor could one that had not used them yet.

## Cause

Only a parent told the store's client which keys its child had.

## Fix

When a call to a record group fails, [the router](../../crates/store/src/client/router/mod.rs) asks that group's descendants for their key ranges. The placement map names them.
A key then goes to the last group in its line that has shown that it adopted it. A child adopts only what its parent has released, so the parent would have said the same.

The placement map alone would not do. It does not say how far a handover has got, so keys that are still with a sound parent would wait for a lost child.

## Test

`a_new_client_reaches_a_child_while_its_parent_is_out`, which was expected to fail, and `a_new_client_claims_from_a_grandchild_while_both_its_ancestors_are_out`.

## Cost

A new worker's first call for such keys still fails, after a second. Each failed call costs an entry in the log of each descendant that is not yet known to be full.
