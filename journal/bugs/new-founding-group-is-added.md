# One placement map that added a founding group kept every store node from starting again

## How it showed

A fuzzer sent well-typed placement maps to real processes. The nodes served on. After a restart, each failed on the lock of one of its own tables, once a second, for good.

## Cause

A map named `meta` among the groups that were added later. That was saved and passed on. A node that started then listed the group twice, and opened its table twice.

## Fix

Such an entry is dropped when it is heard. No node sends one. A lie that is possible, such as a move that never happened, is still believed: nodes trust each other.

## Test

`no_peer_can_add_a_group_that_the_store_was_founded_with`, in `crates/store/src/simulation/garbage.rs`. Without the fix the node kept all three.

## Cost

None.
