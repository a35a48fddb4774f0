# A run that waited wrote a hold that had already ended

**Found by** an independent check of the core.

**How it showed.** A hold with `ttlMs: 3000` waited 4 s for a key, and was committed with no time left. A second rider got the same seat at once. A queue behind slow workflows did the same, with no fault. A timer's `afterMs` was as short.

**Cause.** A run was dated anew only for the time that its request had taken to reach the worker, and not for its wait there. And all runs of a part went by the time at which the part began.

**Fix.** A run that sets a deadline or a timer looks at the present once it has run (`catch_up` in `execute/dating.rs`). If its date is over 100 ms old, it is dated anew and runs again. That covers `expiresAtMs: tx.now + n` too.

Dating it anew without limit would never end for a run that names a key after `tx.now`, on a store that takes over 100 ms to give a key. So a request gets three new dates for this. After that it keeps its `tx.now`, and its lives and delays count from the present anyway. Doing only the latter would cost no second run, but leave a deadline that is computed from `tx.now` short.

**Cost.** One look at the clock for each run that sets a time, and a second run if it has waited or run for over 100 ms. A renewal that waits past its key's deadline now finds the key gone. Other runs pay one branch.

**Tests.** `a_run_that_waits_for_its_keys_loses_none_of_a_life_or_a_delay` and the next, in `scripts/standstills.rs`. The planted bug is `waiting-run-keeps-its-date`.
