# One clock, or a pause, destroyed keys and ran timers early

**Found by** an independent check of expiry and timers. Two of the three were known, and had been written into the promises as exceptions.

**How it showed.**

- A machine was paused for 12 s with its clocks. Keys that it then gave 10 s were gone as they committed.
- A machine with a worker and the only store node was an hour ahead for 5 s. A timer ran half an hour early, and a key went with it.
- A worker that was a minute behind set a timer of 40 s, which ran at once.

**Cause.** A life began at a lower bound of the time, from a reading that outlived the pause and the tenure. `afterMs` used no bound at all. And the two clocks that had to agree could be one.

**Fix.** The time is [an interval](../store-time.md#two-bounds), and the other workers' clocks are part of it. `ttlMs` and `afterMs` count from its upper bound, in a timer's own run too. Each tenure starts with a new reading.

**Cost.** Cluster version 23 has a new request, in place of the one that read the store's clock. A tenure begins one round trip later. While clocks disagree, some runs are `unavailable`.

**Still open.** A [standstill that the tenure outlasts](../store-time.md#a-standstill-that-ends-no-tenure).

**Tests.** `no_one_clock_and_no_pause_ends_a_life_early_or_shows_a_key_late`, `a_timers_delay_allows_for_a_worker_whose_clock_is_behind`, `no_life_begins_while_the_time_is_unknown`
