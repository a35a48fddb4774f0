# A reboot during a founding stranded the new group

**Found** by an independent check of the store's replicas. One node died as `stores spread` founded a group, and another was cleanly rebooted within 3 s. That group, and so the spread, then waited for the dead node.

**Cause.** There were two. A replica that still waits for its founders does not vote, and so left no deposit. Nor did one that had yet to apply its first entry, since it asked for a quorum of the membership before that, which is empty.

**Fix.** A node that stops gives such a replica up to 5 s to end its founding. A first membership has nothing to go back to, so only its own quorum is asked for.

**Cost.** A stop during a founding may take 5 s, out of the time for its handovers.

**Test.** `a_node_can_be_rebooted_while_a_new_group_waits_for_a_dead_founder`.

**Left.** An independent check found no lost write, but two ways that still strand the group. The wait of 5 s runs out if the dead node is silent and round trips are 150 ms or more. And a node that stops before it has the new replica does not wait at all.
