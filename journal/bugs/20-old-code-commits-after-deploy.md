# 20. Old code committed after `deploy` had returned, so a migration missed that key

## How it showed

One append was slow for three seconds. Meanwhile `deploy` returned, and `each` listed its keys. Then the append
committed a value in the old form.

## Cause

A worker said that it served a deployment as soon as its threads had loaded it. Parts that had run on the old code
could still be with an executor, or in an entry that was not durable.

## Fix

Snapshots already had the barrier that this needs: wait for the parts that are out, and then for a marker behind them in the
journal. It is now `barrier.rs`, and a tenure reports a deployment only once it has passed one. A process's first
deployment needs none, as no older code has run.

## Test

`a_deploy_waits_until_all_that_ran_on_the_old_code_is_durable` in `crates/engine/src/scripts/deploys.rs` holds up first a part, and then
an append. Without the fix the deploy was over while they were held.

## Cost

A deploy waits for one more append at each worker, and so for any worker whose journal is stuck, until it is fenced.
