# Runs acted on deadlines by a time that was out of date

**Found by** independent checks of the core.

**How it showed.** In two ways. [A listing left out keys that a waiting run then renewed](r2-new-waiting-renewal-hides-live-keys.md). And [after a pause, a timer found a key gone](r2-new-timer-finds-a-key-gone.md) though its `tx.now` was before the deadline.

**Cause.** A run kept the date that it was first given, whatever had happened since.

**Fix.** `execute/dating.rs` gives a run the present, by the lower bound, and runs it again.

- Cutoffs are back as they were, at version 26. They had been taken out because seed 110 of the simulator hung. It hung without them too: the simulator's stand-in for the bounds let a worker that was 120 s slow lower them, so that worker began no life. A real one is outvoted. Seed 206 failed since a check read a sheltered value's deadline, where the store goes by the date that it is kept until. Both are mended, and the simulator no longer puts slow clocks right to get round the first.
- Any run that finds a deadline passed which is after its `tx.now` is dated anew. A request at a slow worker had the timer's bug too, and so had a `put` with such a deadline.
- That alone left a second timer on the same key with its old date, since the first had deleted the key. So a timer that is over 100 ms behind the lower bound is dated anew before it runs.

The earlier options all dated a timer before it reached the engine, where a pause could still follow. As it executes, nothing can come between the bounds that date it and the bounds that it judges deadlines by.

**Left.** A request that waits can find no key where another run, with a later `tx.now`, has expired one. Nothing is left of the key to say so, and the reference says as much.

**Cost.** One comparison for each run. A run that is dated anew runs twice. Cutoffs have their own entry.

**Tests.** `a_timer_that_runs_after_a_pause_meets_deadlines_at_its_own_time`, which now reads the key, and `a_run_that_finds_a_deadline_passed_has_a_tx_now_that_says_so`. The planted bugs are `timer-keeps-an-old-date` and `key-is-gone-before-tx-now`.
