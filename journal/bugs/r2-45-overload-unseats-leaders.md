# An overload unseated the store's leaders, one after another

**Found by** runs on 300 workers, where an overload or a lost zone took 12 to over 20 s to pass. It was reproduced with 102 workers on one machine.

**How it showed.** As the load passed 50,000 a second, commits fell to between 2,000 and 6,000 for five seconds. Leaders were replaced as slow 26 times in 7 s.

**Causes and fixes.**

| Cause | Now |
|---|---|
| A node was slow if it answered 40 ms later than the median one. A busy leader does, beside idle nodes. Its replacement stalled every worker, whose backlog then made the next leader look slow. | In a crowd the margin is 400 to 500 ms. |
| A node that had been replaced seemed sound, since it led nothing. It got all its groups back within seconds. | It [takes them back](../../crates/store/src/health/failover/hand_back.rs) one at a time, while it keeps up. It waits 3 s and 0.2 s for each worker, and twice that after each failed try. |
| Every worker sent each refused claim again every 16 ms, to the leader that it was waiting for. | A crowd backs off further, and the leader says when it grants. |
| A new leader reported workers for expiry while their resends were still coming. | It reports a crowd once none has come for 300 ms, or after 2 s. |
| Nodes noticed a zone's return at different times, which looked like a partial cut, and moved leaders. | A leader that has just stopped missing a node waits 3 s for the rest. |

Only the first was measured by itself. The others were found on many machines, and have not been run there since.

**Cost.** With 16 workers or more for each gateway, a leader that is up to half a second slow stays. Leaders are uneven for longer after a fault. A replica's report has one new field, which the previous release ignores.

The wide margin has since given way to [a bound on the number of slow nodes](../slow-nodes.md).

**Tests.** `a_crowds_busy_successor_is_not_suspected_at_once_but_a_very_slow_one_is`, `a_node_that_is_slow_whenever_it_leads_is_tried_with_one_group_and_ever_less_often`, `a_leader_announces_its_epoch_again_once_it_grants`,
`a_crowd_is_reported_once_its_resends_stop_coming_and_a_few_tenures_at_once` and `a_leader_that_hears_part_of_a_zone_return_waits_for_the_rest_but_not_for_ever`. [Collapses](../collapses.md) has the runs.
