# After a shard was restored, a collection was out of order, and no backup could be made

## How it showed

An independent check of the layers filled, emptied and refilled collections, and restored one shard. Ranges were out of order, and deleted entries came again. Later puts wrote a page that every backup refused. A check of the operator's tools then found entries in exports that no range had.

## Cause

Pages' ids come again, so a parent could name an old page with other keys. Only a page's end was checked against its parent. An export scanned the pages, and so read those with no parent too.

## Fix

A page counts only within both of its bounds. One that does not fit them is copied under a salted id before it is changed, or takes over an emptied neighbour's keys. An export walks down from the roots. [The design](../half-transactions.md) says why each is needed. The guard against a page in two places is deleted, since bounds now limit every walk.

A run that empties a leaf also reads its neighbour, which may take another round. One share of an export has the whole of a collection. So shares must not come from both this release and the last, and a snapshot's name is spelled so that each refuses the other's.

## Test

`so_does_one_whose_pages_go_back_each_to_a_moment_of_its_own`, in `crates/engine/src/layers/collections/tests.rs`.
