# Some slips with times still pass

**Found by** an independent check of the narrowed refusals. `expiresAtMs: 60_000`, `atMs: 60_000` and a length in a variable delete the key or run the timer at once. So does a time in seconds that divides by 60,000, as one midnight in 25 does.

**Cause.** The first fix refused every time below 10^12, and so aborted deployed code such as `atMs: (last ?? 0) + DAY`, which the manual allows. At run time the two look alike.
Only `tx.expire` with a literal is refused by the compiler. `a_time_in_seconds_or_a_length_is_no_deadline` is that much weaker than it first was.

**Open.** The compiler could refuse the other literals. The same check found that a callback which passes a surplus argument on to a method of `tx` still aborts, which the changelog says.
