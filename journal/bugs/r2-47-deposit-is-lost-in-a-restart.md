# A restart of either end lost a deposit

**Found by** the review of [deposits](../deposits.md), and left open then.

**How it showed.** Beside a dead node, a clean reboot still needed an operator if the holder's process restarted, or the rebooted node crashed before it voted, or first started on the wrong folder.

**Cause.** Deposits, and word of their release, were only in a process's memory. And a starting replica reclaimed its deposit on sight, a second or two before it wrote a marker.

**Fix.** Both are now *notes* in the marker. Notes name the boot that they are of, and count only if that is the last that the disk and the peers know of.
A node with no notes answers no reclaim until its disk has its new boot, which voids any that it left on another machine.
A rebooted replica writes its marker first, naming the holders, and reclaims only when it is about to take part. The model has those two as separate steps, and holds.

**Cost.** The marker has a third part, from cluster version 24. No commit touches it.

**Left open.** Two markers still wait if the holder dies before the dead node returns. [No rule can end that](../deposits.md#what-it-costs) and keep both the reboot and every write.
Taking a refused connection for the holder's death was weighed again. It is now wrong even with no firewall, since the holder may restart with the deposit.

**Tests.** `a_deposit_outlasts_restarts_of_its_holder`, `a_node_has_its_marker_back_before_its_deposit_is_gone`, `word_of_a_release_outlasts_a_restart`, and for safety `a_deposit_in_a_marker_that_missed_a_boot_vouches_for_nothing`.
