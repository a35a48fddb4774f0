# After a shard was restored, a counter lost later additions

## How it showed

An independent check of the layers restored one PostgreSQL shard beneath split counters. Up to half of what was added afterwards, and acknowledged, never showed in their counts.

## Cause

The restore brought back an escrow that its counter no longer listed. An escrow is used without its counter, so its worker took a value for proof that it was listed, and no merge ever read it. The portion of a split value could likewise come from an earlier split, with another base.

## Fix

An escrow's owner is a hash of the worker's name and the incarnation's salt. So every escrow from before is a departed worker's: it is drained if its key lists it, and otherwise never read. [The design](../half-transactions.md) has the other options.

It needs cluster version 23. After a PostgreSQL failover each worker opens its escrows again.

## Test

`a_counter_has_every_later_addition` and `a_split_value_has_every_later_addition`, in `crates/engine/src/scripts/going_back.rs`.
