# Some slips with times still pass

**Found by** an independent check of the narrowed refusals. `expiresAtMs: 60_000`, `atMs: 60_000` and a length in a variable delete the key or run the timer at once. So does a time in seconds that divides by 60,000, as one midnight in 25 does.

**Cause.** The first fix refused every time below 10^12, and so aborted deployed code such as `atMs: (last ?? 0) + DAY`, which the manual allows. At run time the two look alike.

**Fix.** The compiler refuses a length that is made of literals and the file's constants, in `expire`, `put` and `schedule`, whatever a workflow calls its `tx`. At run time only whole days are spared, and no longer whole minutes: one midnight in a thousand passes.

**Cost.** Deployed code aborts if it adds a length of 21 to 24 days, with odd hours, to a time of 0.

**Open.** A length that comes from an argument, a key, an object, an enum or another file still passes. It is the same number as one that follows a time of 0.

**Test.** `a_fixed_length_in_place_of_a_time_fails_the_deploy` and `a_midnight_in_seconds_is_no_deadline`. Expected to fail: `a_length_that_is_known_only_at_run_time_is_no_deadline`.
