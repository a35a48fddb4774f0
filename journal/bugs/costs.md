# What the fixes cost, up to `cab0d3a5`

[The fixes](README.md) followed `7d5cfc5`, and [one round](../one-round.md) has since taken most of this back. These are medians and ranges of three alternate runs each, on
32 cores with nothing else running, of `leaseflow bench steady --rate 80000 --seconds 30 --scale 0.05 --seed 7`. The peak rate was not measured again.

| | p50 ms | p99 ms | µs a settle, in workers | In the store |
|---|---|---|---|---|
| `7d5cfc5` | 4.6 (4.6 to 6.4) | 8.8 (8.4 to 14.8) | 114 (110 to 115) | 81 (78 to 83) |
| `c57dd70` | 7.4 (7.3 to 8.0) | 13.6 (12.9 to 14.5) | 116 (116 to 117) | 89 (88 to 89) |

The host took cores away during the slowest run of `7d5cfc5`. So commits take about 60% longer, and this p99 no longer meets the goal of 10 ms. The likely cause is that
[a quorum now saves each commit before it is answered](new-follower-forgets-a-commit.md#cost), which takes a second round trip between store nodes and a second sync.
A sync took under 0.2 ms here and a round trip 0.25, so slower disks and longer links will pay more. At `881beed`, when only the leader synced again, p50 was 5.6 ms and p99 10.1.

[The changelog](../../CHANGELOG.md) has what they cost in availability and formats. A store of one replica syncs twice for each commit, and a
workflow that sets a timer with no id went from 11,400 runs a second to 9,500, in one noisy run.

Four things take longer, or hold less widely, than was said at `7d5cfc5`:

- A store node that is back leads again [up to a minute later](26-long-messages-are-sent-for-ever.md#cost) while long messages are crossing, since a new leader
  is sent them from the start. It was some 4 s.
- A group that is split [frees nothing](new-child-goes-back-to-before-it-was-filled.md#cost), not even deleted keys and forgotten ids, until every replica of
  the new one has its half. If one is down, that lasts until it is back or replaced.
- While a restore has not ended, acknowledging an event that is not there [is `unknown`](10-restore-runs-timers-too-soon.md), since it may be yet to come. It was never an error.
- `import` and `restore` [give up on a cluster that is down after two timeouts](new-batches-crowd-each-other-out.md#cost), where it was one. One that is silent
  takes about five minutes, with three workers.
