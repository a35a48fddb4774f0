# A cut between two large zones stopped the third

**How it showed.** An independent check ran 63 workers in three zones, whose payments read one tariff. It cut the link between two zones, and changed the tariff. The change timed out, and the third zone committed nothing until the link was back. With 45 workers all was well.

**Cause.** A worker had [a budget of detours](../gateways.md#relays): 16, or an eighth of its links. A zone is a third. So some pairs had no path, and neither end was fenced, since most probers reached both. The writer waited for sharers that it could not reach, and readers waited behind it.

**Options.** These were weighed, and only the last was built.

| Option | Why, or why not |
|---|---|
| A budget of a third, or a half | Zones need not be equal, and a worker may be cut off from two. |
| Fence one end of a pair that has no path | That is a whole zone, whose workers come back and are fenced again. |
| No budget | A short spell of congestion would again double many links' messages at once. |
| The budget holds only for a link's first second of silence | Any direct answer ends a detour, and starts that second again. A link that is cut gives none. |

**Fix.** The last, in [`peers`](../../crates/engine/src/peers/mod.rs). Relays are also chosen better, since only one worker in three will do, and with 100 links cut each try takes a second. Every other try is of a relay that is already in use. The rest stride by the golden ratio. The old stride of 7,919 was a step of one in a list of 40, 60 or 198, so it could walk through a whole zone.

**Tests.** `a_cut_between_two_large_zones_holds_up_no_zone_for_long` cuts 57 workers each way and both, and catches `dead-links-share-the-budget-of-detours`. `every_link_to_a_large_zone_that_is_cut_off_takes_a_detour` has one worker of 300. The test that the budget holds for 20 s of silence asserted the bug, and now asserts the same number for the first second.

**A wrong guess.** The script first expected nobody to be fenced. One of the 57 was. The votes are unchanged, and count a link as silent even if it has a detour, so a worker whose probers are mostly across the cut can still be voted out.

**Cost.** None while links answer. Congestion that silences links for over a second, while a way through a third is three times as quick, can now start more detours than the budget. That was not measured on a cluster.
