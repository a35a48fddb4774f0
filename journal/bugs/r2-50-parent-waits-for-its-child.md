# A dead worker's keys in a healthy group waited for its child

**Found** as [what an earlier fix left](new-dead-workers-keys-wait-for-their-shard.md#what-is-left). A new group was out before it was filled, and a worker died with writes for it. That worker's keys in the parent waited too.

**Cause.** A page takes its parent's retirements along, so a parent could not retire a tenure until the child's slots were written back as well.

**Fix.** Once the slots that a parent has not wholly released are written back, the router sends it `RetireLocally`. The tenure is then retired there, and listed as one that no child inherits, until the whole shard retires it.
A page that is released meanwhile may show it as a holder again, which only makes that key wait.

**Cost.** A new command, and a new field in a group's state, from cluster version 24.

**Test.** `a_parent_frees_a_dead_tenures_keys_while_a_child_that_it_is_filling_is_out` was expected to fail. The planted bug `child-inherits-a-local-retirement` is caught by `a_page_that_is_sent_again_frees_no_slot_that_was_not_retired`.
