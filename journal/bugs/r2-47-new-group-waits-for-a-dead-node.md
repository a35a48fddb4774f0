# A new group waited for a node that died in its first second

**Found by** the review of [healing](../healing.md), and left open then.

**How it showed.** The group never started, until an operator gave up on that node.

**Cause.** A new replica has no mark, so it looked like a lost disk, and needed a report from every other.

**Fix.** Once every node has shown its placement map to a boot, any group that they all lacked is younger than that boot. From then on the node notes each group before it promises it anything.
So an empty log of any other group has lost nothing, and starts as if on a marker. The list is among the [notes](r2-47-deposit-is-lost-in-a-restart.md) that a marker hands on,
or a node that was down while a group was filled could not make a majority of it.

At first such a replica voted at once, which ends the founding. A seeded run then found a group stuck: the others had no notes, and their empty logs now counted as lost.
So it waits until all have the first entry, or a quorum has and 3 s have passed.

**Cost.** None in speed. A node that has not heard from every other since its machine booted goes by the old rule. If it missed the founding, its replica counts as a lost disk until it has caught up.

**Tests.** `a_new_group_starts_though_one_of_its_nodes_dies_at_any_moment`, `a_node_that_missed_a_new_group_makes_a_majority_of_it_on_its_marker`, and for safety `a_disk_from_before_a_group_does_not_pass_for_new_to_it`.
