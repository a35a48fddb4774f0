# A late head turned the archive off, and one loss hid earlier damage

**Found by** an independent check of the archive's claim and audits.

**How it showed.** A dump was put back beneath running workers while one write of the head took 5 s, and the cluster turned its archive off. And with a damaged segment before a missing one of the same period, `archive status` went on offering times that could not be restored.

**Cause.** One change of the head was taken for a live rival, though it may be the cluster's own last write. A survey stopped at the first missing object, before it had read the earlier ones.

**Fix.** A cluster yields only to a third new head. A first try counted heads alone, which made a live cluster that needs over 5 s for each look ended. So a rival's pulse, which no slowness spaces out, now shows that it lives too.
A survey reads all that comes before a missing object, and checks that code.

**Cost.** A copy waits about a second longer before it turns its archive off.

**Tests.** `a_later_loss_hides_no_earlier_damage`, and the simulations `a_restored_cluster_goes_on_however_late_its_last_head_arrives` and `a_live_cluster_that_needs_long_for_each_head_does_not_look_ended`.
