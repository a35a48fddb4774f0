# A dead worker's keys in a healthy group wait for its child (open)

**Found** as [what an earlier fix left](new-dead-workers-keys-wait-for-their-shard.md#what-is-left). A new group is out before it is filled, and a worker dies with writes for it. That worker's keys in the parent wait too. Nothing is lost.

**Cause.** A page takes its parent's retirements along, so a parent cannot retire a tenure until the child's slots are written back as well.

**Tried.** A new command retired the tenure in the parent alone, once the parent's own slots were written back, and listed it as one that no child inherits.
That ended the wait, but it [lost confirmed writes](r2-new-local-retirement-loses-writes.md), and was reverted. That entry says what another try needs.

**Test.** `a_parent_frees_a_dead_tenures_keys_while_a_child_that_it_is_filling_is_out` is expected to fail.
