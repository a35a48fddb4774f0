# What the fixes of the archive and of clocks broke, or left

**Open in part.** Two independent checks read those fixes and tried them on real processes. Neither found a reader that gave a wrong state.

| Find | Steps | Cause | State |
|---|---|---|---|
| Listings and exports failed with right clocks. The fix made this. | Flushes of 150 ms, and ten expiries a second. 11 of 11 failed. | `Reading::doubtful_ms` took a slow reading's own age for disagreement. | Fixed: a gap within two round trips and the tolerance is no doubt. `a_slow_store_is_not_taken_for_clocks_that_disagree` |
| A cut-off primary forgets the lost payments. | Cut it off from its archive for over 20 minutes, promote, and mend the link. The feed had 0 of 20. After 5 minutes it had all. | `advance_archive` ends the overdue timeline, and `Recorder::handle_view` drops a live worker's backlog. Only ended tenures upload leftovers. | **Open.** Keep that backlog, and upload it as leftovers. |
| A time within a clean stop is refused. The fix made this. | A client retries through `cluster down` and `up`. Ask `get --at` for a time between. 3 of 3. | `check_stands_for` wants the first two cuts after the start to be empty, though no tenure could commit. | **Open.** When a tenure begins with no other member, end the open tick. The refusal also suggests a cursor, which `get --at` does not take. |
| A stopped worker's leap still refuses holds. The fix made this. | Two workers, and a store on one machine. Move both clocks of one ahead, and stop it. The last release served after 2 s. | Its word is kept for `DENIAL_LIFETIME_MS`, since this looks just like a store that stood still. | **Open.** Name the host in `status`, and let `--trust-clock` clear it. |
| Holds are `unavailable` near their deadline. The fix made it worse. | Flushes of 150 ms: 48 of 230, against 18 of 219. | By reading, `catch_up` dates the run between a slow reading's bounds. | **Open.** Wait for another reading while the gap is only the round trip. |
| A chosen timer id runs twice across an upgrade. | A worker of the last release runs the timer, and a window passes. | That worker unpins the id, and nothing marks it as chosen. | **Open.** No fix is known for ids that are already stored. |

The fixes stay, since each bug that they ended gave a wrong state or paid twice, and those that they made only refuse.
