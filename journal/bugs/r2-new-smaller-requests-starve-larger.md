# A stream of smaller requests kept every larger one from being parsed

**Found** by an independent check of [the fix](r2-42-stalled-clients-stop-payments.md) that caused it. While one connection kept 256 requests of 20 KB in flight, all of another's payments of 30 KB were refused.

**Cause.** The thread for large requests always took the smallest.

**Fix.** Its time is [shared fairly](../../crates/worker/src/clients/fair_queue.rs) among clients, and within each among workflows, then classes of size, then connections.

- Shares are of time, since a small request can be slow to check.
- Shares by connection alone would favour whoever opens most, and by client alone would not help behind a proxy or a shared token.

**Cost.** Two readings of the clock for each request of over 16 KiB. Smaller ones do not pass this way.

**Test.** `a_large_payment_overtakes_another_workflows_smaller_requests`, `a_flood_of_cheaper_or_dearer_items_leaves_another_lane_its_share` and `lanes_that_are_always_new_starve_no_other`.
