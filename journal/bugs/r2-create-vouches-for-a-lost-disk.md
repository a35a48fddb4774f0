# `--create` vouched for a lost disk

**Found** by [an independent review](../limits-rechecked.md), and then shown on real processes. Node 2 missed a write, and nodes 0 and 1 lost their disks and were given `--create`.
The store served at once, and the key read as absent. On empty folders it waited for an operator.

**Cause.** A new log has the founding entry, so it passed for one that was only behind. Three rules believed it: that a majority of empty disks waits, that a majority of doubted ones
begins an incarnation, and that damaged data is set aside only if a quorum of the others have kept their logs.

**Fix.** A founder that adopts a creation with another nonce for its index adds itself to `created_again` in the placement map. That is saved and passed on together with the creation, and a replica with no leader
consults every node before it decides. Such a founder's log counts as empty while it ends at the founding entry. The exception is a retry of the first creation: some replica was created only once, and none has a vote or a later entry.
A damaged node answers nobody, so its peers may not know yet. It counts no unverified log that ends at the founding entry.

It needs no cluster version, since the field is not replicated state. A node of an earlier release drops it, and decides as before.

**Rejected.** Taking every log that ends at the founding entry for empty needs no field. But a replica that died at the founding and one lost disk would then stop a group that has lost nothing.

**Cost.** Three rare first creations now need an operator, who can create every founder again:
a founder's folder is damaged before the store first serves; every replica of one group is created again after all founders have run; or a majority is, and they reboot between the first vote and the first entry.

**Tests.** `a_majority_that_is_created_again_waits_for_an_operator`, and the four scripts after it. `founders_that_are_created_again_do_not_stand_in_for_damaged_data`. The planted bug is `second-creation-vouches-for-a-lost-disk`.

**Left, and [closed since](r3-10-commands-lose-more-than-they-say.md).** If the surviving replica stopped before its group's first election, its disk is just as in a retry, and the group starts empty: `a_majority_that_is_created_again_waits_though_the_rest_never_saw_an_election`.
If no founder has its disk, `--create` on a majority makes a new store, which is its purpose.
