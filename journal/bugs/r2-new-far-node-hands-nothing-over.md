# A far node stops before it has handed its groups over (open)

**Found** by an independent check of the store's replicas. At round trips of 550 ms a node logs "stopping while still a leader", and its groups wait for an election. At 300 ms it hands over. Nothing is lost.

**Cause.** Choosing an heir, warming it, taking turns and the election each need dials or fixed waits. At 600 ms they come to 8 s in the simulation. A handover has 6 s at most, since [deposits](r2-new-far-node-leaves-no-deposit.md) follow, and the process is ended at 10 s in case its disk hangs.

**Tried.** Stretching the wait for the transfer did not help. Leaving out the warming and the turns as well let real processes hand over at 550 ms, but in the simulation no group had a leader in time at 600 ms. That only moves the limit a little, so it was not kept.
A fix has to let the limit of 10 s grow with the distance, within what service managers allow.

**Test.** `a_far_node_hands_its_groups_over_in_the_time_that_it_has` is expected to fail.
