# 04. With an id window, an id that a client ran before its timer took effect twice

## How it showed

A payment was scheduled under `invoice-7`, and a client then paid early under the same id. With a window of 2 s and the timer 12 s off, it was paid twice.

## Cause

Only a timer's own run, or a cancel, pinned an outcome. The client's was forgotten after the window, and a timer always counts as first sent just now.
A cancel also guessed from an id's checksum that a timer was waiting, so a late one pinned that id for ever.

## Fix

The commit that sets a timer writes a placeholder under its id: the pinned date, with no outcome. Whoever replaces a placeholder keeps the pin, and
removing the timer takes it off. Every request reads its own id anyway, so no other pays. Markers had nothing left to do, and are gone.

A backup from before this has no placeholders. Restoring one of its markers or timers writes the placeholder, or pins the outcome that is there.

As first written, this fix had two faults. A pin replaced the outcome's date, so a client whose clock was ahead could retry after its id had been
released and forgotten, and pay twice. A pin is now a bit above the date, which the release keeps. And a restore pinned any number of large outcomes
in one journal entry, which was refused. It now makes a marker for every old timer, and loads those 128 at a time.

## Test

In `crates/engine/src/scripts/timers.rs`. Without the fix:

- `an_id_that_a_client_runs_before_its_timer_takes_effect_once` counted 2.
- `timers_from_a_backup_of_the_first_format_run_once_each` counted 5 for 3 ids.
- `cancelling_a_timer_that_is_long_gone_does_not_keep_its_id_for_ever` still found the record.
- `a_fast_client_that_runs_a_timers_id_may_retry_long_after_the_timer_has_gone` counted 2.
- `old_timers_are_restored_though_their_outcomes_would_not_fit_in_one_entry` was refused as too large.

The simulator's checks took any value of an id for an outcome, and now leave placeholders out.

## Cost

A timer with a made-up id costs a claim, a record and a second run of the workflow that sets it, as a named one always did. A named one costs a
claim less, and so does a cancel. Backups have placeholders among their ids, so an earlier version cannot restore them. Restoring an old backup
claims each timer's id.

In one run of 3 s each, on a crowded machine and with other fixes in between, workflows that set one timer went from 11,400 a second to 9,500 on cold
keys, and from 15,800 to 14,700 on a hot one. That rules out only a large cost.
