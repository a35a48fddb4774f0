# A cluster that starts cold near its peak was thought to stay behind

## How it showed

[Once](../network-thread.md#what-is-still-wrong), clusters that started cold served less than they were offered for as long as they were watched, and the
benchmark's warm-up has raised its load gradually ever since. [Five loops](../metastable-overload.md) that kept an overload going were cut later, but a cold
start was never tried again with many accounts.

## Cause

None is left that we could find. A cold store first scans its tables, and that leaves a backlog. Near the peak there is little spare capacity to work it off: at 90%, each
second's worth takes nine. That is slow, but it is not a metastable failure, in which being behind lowers what the cluster can do.

To tell the two apart on a noisy machine, two clusters ran at once on the same four cores, each with 4.2 million accounts, copied from one image. For its cores that is more than
the full scale on 32. One met its whole load cold, for 50 s. The other was warmed up for the first 24 of those.

```sh
taskset -c 0-3 leaseflow bench steady --scale 0.1 --workers 2 --answers-only --images DIR --rate 11000 --warm-up 0 --seconds 50
```

| Offered a second | Cold: a second's p99 was first under 1 s again | Committed a second, in the last 24 s: cold | Warmed up |
|---|---|---|---|
| 9,000 | After 13 s | 8,961 | 8,983 |
| 11,000 | After 21 s | 10,671 | 10,777 |
| 12,000 | Never, and nor was the other's | 8,604 | 9,405 |
| 13,000 | Never, and nor was the other's | 10,457 | 9,915 |

So the cold one caught up at each rate that the warm one carried, and committed up to 16,000 a second while it did. Beyond those, neither was steadily ahead.
Each pair ran once, the peak moved with the machine's other work, and the files were in memory. A cold disk would make the backlog longer, and was not tried.

## Fix

None.

## Test

`a_cluster_that_starts_cold_near_its_peak_catches_up_as_fast_as_its_spare_capacity_allows`, in `crates/engine/src/scripts/cold_start.rs`, has real engines in
virtual time, at 90% of their store's peak, with clients that retry without a budget. A backlog that needs 15 s is gone in 15. It does not count the CPU time of a refusal.

## Cost

None.
