# A new group seemed out of reach until it first answered

**Found by** seed 3475 of the simulator, at `0df8881f`.

**How it showed.** Just after a split, with no fault, a read was refused because its group was "out of reach".

**Cause.** A worker notes when it last heard from each group, for write-backs and for claims. For a new group that was time zero. One that had a call waiting at the first look had thus been silent since the worker started.

**Fix.** Silence counts from the first look.

**Cost.** None.

**Test.** `a_new_group_is_not_stuck_until_its_first_write_back_is_late` and `a_new_group_is_not_cut_off_until_its_first_claim_is_late`.
