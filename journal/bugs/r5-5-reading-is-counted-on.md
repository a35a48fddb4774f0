# A reading was counted on by one machine's clock

**Found by** an independent check of time, queues and layers.

**How it showed.** After a pause of 80 s, vouchers were spent 15 s past their deadline. After one of 1.5 s, events' leases were as much short. A leap of both of a worker's clocks ended holds and ran timers early. The promise check could not show these, since its `clock.c` did not move the steady clock.

**Cause.** Only runs with a deadline within a minute waited for a reading, on the guess that a longer pause ends the tenure. It does not if no other worker runs. Ending a key, running a timer and giving a lease waited for none.

**Fix.** All of them go by a reading itself: see [the rule](../known-time.md). While the store's horizon is ahead and no tombstone can be written, every run is dated as it begins, up to three times.

**Cost.** A run with a distant deadline is now made twice, and needs the meta shard, as one with a near deadline did. Each batch of timers or events waits for a reading, which a worker's callers share. Runs with no deadline pay nothing.

**Tests.** `nor_does_a_standstill_of_any_length_shorten_a_long_life_or_show_its_key_late`, `a_key_ends_only_by_a_reading_that_has_itself_passed_its_deadline`, `a_short_leap_of_both_of_a_workers_clocks_runs_no_timer_early`, `a_standstill_of_a_workers_clocks_shortens_no_lease_that_it_gives_or_changes`, `a_run_that_waited_has_a_tx_now_that_says_so_though_the_horizon_leaves_no_tombstone`, and the simulation's `a_leap_of_both_of_a_machines_clocks_carries_no_reading_past_the_time`.
