# A timer with a used id was dropped in silence

## How it showed

A workflow named its timers after their holds, as the docs' example did. A second hold of the same name committed, got no timer, and was never released. A dry run listed the timer all the same.

## Cause

Any value under the id counted as a repeat. An outcome has its request's fingerprint, but nobody compared it, and a waiting timer's placeholder had none.

## Fix

The placeholder has the timer's fingerprint, behind a tag that no outcome begins with. `tx.schedule` reads the id at once, and not at the commit, so that it can throw. A miss there does not stop the run, so many timers still cost one rerun.

Two more ways to lose a timer were closed with it. A cancel keeps the fingerprint, or the commonest pattern, cancel and schedule anew, would have stayed silent. And a client's run of something else under a waiting timer's id is refused, where its outcome took the timer's place.

The time is no part of the fingerprint, since `afterMs` gives another in each repeat. So a second timer with the same id *and* arguments is still a repeat, and the docs' example now has no id.

An old placeholder has no fingerprint, and its timer is in a chunk that the id does not lead to. To throw there would break true repeats, so it counts as a repeat until it has run.

## Test

`a_timers_id_stands_for_one_workflow_whether_it_waits_has_run_or_was_cancelled` in `crates/engine/src/scripts/timers.rs`, and `a_timer_with_a_used_id_throws_unless_it_is_a_repeat_which_no_dry_run_lists` in `crates/cli/tests/end_to_end/failures.rs`.

A later check tried an id in quotes, `1.0` for `1`, no arguments, and dry runs after an early run. All held. It kept the refusal of a client's other run: that is the same lost timer, with the two uses in the other order.
