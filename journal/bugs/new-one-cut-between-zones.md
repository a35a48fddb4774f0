# One broken link between two zones was never routed round

## How it showed

The link between zones a and b was cut, and zone c saw both. Workers in a and b failed most of their payments for as long as it lasted, and said that they were ready.

## Cause

A leader was [replaced](../gray-failures.md) only if most workers, or a quorum of its followers, found it impaired. Each here was out of reach for a third of the workers, and one follower.

## Fix

Each report says how many store nodes its node misses, and how many clients it serves. A leader that misses any node asks its voters five times a second.
It [hands over](../../crates/store/src/health/failover/partial_cuts.rs) to one that is better in both, three times in a row. No group is handed back to a node that would at once hand it on.

| Option | Why not |
|---|---|
| Go by clients alone | One worker's bad link would move every group off a node. |
| Go by nodes alone | A link between two store nodes costs no worker anything, and the third would lead everything. |
| Send calls through a node in the third zone | Every call would need a relay, where a leader moves once. |

## Test

`with_any_one_link_between_zones_cut_every_client_is_served_again_and_leaders_stay_put`, in `simulation/gray_failures.rs`.

## What is left

While the cut lasts, one zone's nodes lead every group.
