# A far node that stopped beside a dead one left no deposit

**Found** by an independent check of the store's replicas. At round trips over about 500 ms, a clean reboot beside a dead node stopped the store until that node returned, and nothing had warned of it.

**Cause.** A peer had a fixed second to give room, and a dial takes two or three round trips. So the live peer counted as dead.

**Fix.** That wait grows with the round trip to the replica's quorum. A stop still has 9 s in all, since the process is ended at 10 s, but the handover leaves the deposits as much of that as their distance needs. A node that runs out of time says so.

**Cost.** From about 500 ms on, a handover has less time. It [seldom ended there anyway](r2-new-far-node-hands-nothing-over.md). Near 2 s, or at less if a peer's log hangs, 9 s may be too few.

**Test.** `a_far_node_can_be_rebooted_beside_a_dead_one`. The simulation's stops have no time limit, so the sharing of the 9 s was checked only with real processes.
