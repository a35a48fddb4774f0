# A parent that went back to before a split lost later writes

It was [known from reading](r3-split-amid-a-fork.md#what-it-does-not-cover), and an independent check of the core showed it on real processes. A parent's three nodes resumed from snapshots that were older than a split.
The parent took writes for its child's keys, and at the next reboot it ceded those keys. 31 of 60 acknowledged writes were lost.

**Cause.** Only a succession repairs a handover, and nothing began one if the markers had gone back too.

**Fix.** A parent's leader compares its children with the placement map's, and with what an unsettled child holds. If it has forgotten some of a handover, it commits an entry to show that it is current, and begins an incarnation.
It does so once for each child, since the repair itself passes through such states.

**The other way round.** If the child's disks have gone back too, and a node that was not put back still has it in its map, the child waited for ever. `go-on-without` now founds it again, if its parent has given it nothing.
We first meant to drop it from the map by a ruling. But several children would each make one, and the last would undo the others. A count of attempts merges like any other entry.

**Cost.** One more entry in the child as a handover is taken up, and a look at the map every 50 ms in each parent. Nothing for a commit.
Until the news of the child reaches the parent's leader, it still serves those keys, like any resumed node that hears from nobody who knows better.

**Tests.** `a_parent_that_resumes_from_before_a_handover_begins_one_incarnation`, and `a_child_that_only_a_map_remembers_is_founded_again_on_an_operators_word` with the one after it. The planted bugs are `parent-ignores-a-forgotten-child` and `emptied-child-is-always-founded-again`.
