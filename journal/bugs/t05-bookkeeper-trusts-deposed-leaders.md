# T5. The store's simulation took a deposed leader's legal answer for a bug

## How it showed

`seeded_spreading_never_costs_a_right_answer` failed on seeds 485 and 50113, about 2 in 1,000. Any change to the store
deals the usual seeds afresh, so any change could fail it.

## Cause

The bookkeeper asserted that no claim names a retired holder, and that a retired tenure is granted nothing. But claims are answered
from memory, and [a deposed leader may grant for ever](../../docs/internals/soft-claims.md#what-follows). One that was deposed before a
retirement cannot know of it, and the client accepts its answer until it hears of the later epoch.

## Fix

The assertions are unchanged. At each retirement the bookkeeper now reads each group's latest epoch from the simulated disks. It passes
over an answer only if that names one of its retired tenures *and* came from an earlier epoch than that. It then asks again,
so the assertions are still made of every claim, and no seed's timing changes before that point.

## Test

The same test, in `crates/store/src/simulation/mod.rs`. With no change to the store, both seeds failed before and passed after.

## Cost

None.
