# Expired keys were spent, listed and exported

**Found by** independent checks of expiry, and of clients' records. Every clock was right.

**How it showed.** Just after the store was paused for 5 s, runs took from vouchers that had expired during the pause. An export that waited out a longer pause had keys that were 11 s overdue.

**Cause.** The store's time is behind after a pause, until its leader next hears the other nodes. Workers took it for an upper bound. Exports and listings used the last reading, however old.

**Fix.** The [upper bound](../store-time.md#two-bounds) comes from a worker's own probes of the nodes, and from the workers' clocks. A key between the bounds is `unavailable`. A worker whose own clock is behind no longer shows a key late either, nor wakes a watch late.
An export or a page of a listing waits for a new reading, and for 1.5 s more at most until its bounds meet.

**Cost.** One more call to the meta group for each page and export, which now wait while that group is out.

**Tests.** `no_one_clock_and_no_pause_ends_a_life_early_or_shows_a_key_late`, `neither_a_slow_clock_nor_a_pause_lowers_a_clients_upper_bound`, `nor_does_it_show_a_key_late_and_one_that_is_ahead_lengthens_no_life`, `exports_and_listings_go_by_a_new_reading_of_the_time`
