# An old id paid twice, and an old timer's id dropped a new timer

## How it showed

Both were known, and an independent check of upgrades reproduced them. `cab0d3a5` paid under `"order-17"`, in quotes, and after the upgrade `order-17` paid again. And it set a timer under an id, after which another timer under that id committed and never ran.

## Cause

That release stored an id with its quotes, and a bare run read only its own key. Its placeholders have no fingerprint, so any timer counted as a repeat.

## Fix

An upgrade to version 23 and any load set two flags in the view, and the sweeper looks at what came.

- While ids may have quotes, a run claims both spellings together. Version 20 counts as that too, since only `cab0d3a5`'s clusters are ever at it. The flag is cleared if a scan finds none. Copying them all instead would take a resumable sweep, and a waiting timer cannot be copied. The second key costs about a quarter more CPU: 646 to 660 µs a commit against 504 to 562, at 8,000 a second on a busy machine.
- The sweeper reads each waiting timer's message, and completes its placeholder. Until then a timer under such an id is refused, with no effects. Throwing instead would have aborted true repeats for good.

At first a cluster at version 21 or 22 was covered only once it was finalized, and a second check paid twice there. Now each of its workers scans for itself as it starts, so a roll costs more only if there are such ids.

## Test

`a_bare_run_or_timer_finds_what_was_stored_with_quotes`, `runs_stop_looking_for_quotes_only_if_no_id_has_them` and `a_timer_under_the_id_of_one_with_no_fingerprint_is_never_dropped_in_silence`, in `crates/engine/src/scripts/quoted_ids.rs`. `a_restore_notices_ids_that_were_stored_with_quotes` has real processes.
