# Some slips with times still pass

**Found by** an independent check of the narrowed refusals. `expiresAtMs: 60_000`, `atMs: 60_000` and a length in a variable delete the key or run the timer at once. So does a time in seconds that divides by 60,000, as one midnight in 25 does.

**Cause.** The first fix refused every time below 10^12, and so aborted deployed code such as `atMs: (last ?? 0) + DAY`, which the manual allows. At run time the two look alike.

**Fix.** The compiler refuses a length that is made of literals and the file's constants, in `expire`, `put` and `schedule`, whatever a workflow calls its `tx`. At run time only whole days are spared, and no longer whole minutes: one midnight in a thousand passes.

**Cost.** Deployed code aborts if it adds a length of 21 to 24 days, with odd hours, to a time of 0.

**Since.** A length that came from an argument, a key or another file still passed. [New deployments now refuse every time before 2001](r3-5-length-deletes-the-key.md), and the compiler's check is gone. That entry has the tests.
