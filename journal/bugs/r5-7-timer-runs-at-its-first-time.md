# A timer that was set again for later ran at its first time

It was [known](../half-transactions.md#timers), and an independent check of the core listed it. A store went back, and kept a timer's message but lost its placeholder. The timer was set again for later, and the first message ran it early.

**Cause.** A message was matched to its placeholder only by id and fingerprint.

**Fix.** A placeholder already says when its timer is due. A message that is due earlier is dropped, and its removal leaves the placeholder pinned. Nothing new is stored, and the cost is one comparison for each timer.

**Test.** `a_lost_timer_that_is_set_again_for_later_does_not_run_at_its_first_time`. The planted bug is `superseded-timer-runs`.
