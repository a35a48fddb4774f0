# Healing stopped, or did harm

**Found by** independent checks of the store and of upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| With two nodes of five dead, no group was healed. | A node was unsound if any of its groups had no leader, so no survivor could take a replica. | A group that has a dead member and no leader does not count against its other nodes. |
| `stores pause --for 1h` ended at once. | The only node that was up had heard no clock, so its time was in 1970. | Such a node refuses a pause with an end. |
| Nothing was split after an interrupted spread. | The next group's number was the count of groups, and that one existed. | It is the lowest that is missing. |
| A node that was removed and added again later got no share. | Only the last command's list of nodes said that it was wanted, and a node that was down fell off that. | From version 24, the placement map keeps the last addition or removal of such a node. |
| `stores replace` put two replicas of three in one zone. | Emptying a node outranks parting neighbours, and the plan went unchecked. | `replace` and `remove` refuse that, without `--accept-zone-majority`. |

Keeping a node in each later command's list would have needed no new field. But a command that is stopped as it begins can leave a removed node there, which would then have been wanted for good.

**Cost.** One field of the placement map. A node that was added again before version 24 needs one more `stores add`.

**Tests.** Those in `crates/store/src/simulation/healing_stalls.rs`, and `splitting_fills_the_gap_that_an_interrupted_spread_has_left`.
