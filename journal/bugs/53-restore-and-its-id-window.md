# 53. A restore could not go on after its id window

## How it showed

It was stopped while it loaded timers. A few seconds later, with a window of three, the same command said that "this cluster has data".

## Cause

Its progress was kept in ordinary ids, and it set the window that forgets them. A batch whose id was forgotten could also have been loaded twice.

## Fix

Progress is in the mark of [09](09-abandoned-restore.md), which is no id. The backup's horizon is set before the code, and starts to move only when all is loaded.
A length that an operator has set stays, at whichever stage the restore stopped.

## Test

`a_restore_goes_on_after_an_id_window_and_keeps_what_was_set_since` in `crates/cli/tests/end_to_end/restore.rs`. Without the fix it was refused.
`a_restore_keeps_an_id_window_that_was_set_before_it_came_to_its_own` found the backup's hour in place of five.

## Cost

None
