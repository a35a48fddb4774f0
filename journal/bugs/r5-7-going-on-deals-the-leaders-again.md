# Going on without a node dealt the leaders again

`an_operator_can_give_up_on_the_only_copy` found it, in every run since [the rulings](../rulings.md). It waited in vain for node 0 to lead `journals-0` again. Nothing was lost, and the store served.

**Cause.** A group that has skipped terms logs its membership again, and that puts it among the placement map's moves. Leaders are dealt in another way once there is any move, so node 1 was now to lead that group.

**Fix.** A membership that follows a skip of terms, and has just the group's first nodes, does not count as a move when leaders are dealt. The test is as it was.

**Cost.** None for a commit. Below version 27 the leaders are still dealt again, since the last release would deal them so, and the two would hand groups back and forth.
