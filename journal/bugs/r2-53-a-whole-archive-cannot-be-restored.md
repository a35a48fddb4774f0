# A restore failed though all that it needed was there

**Found by** independent checks of the archive and the standby.

**How it showed.** It failed on a slow link, after a second of 503s, and when a later cut or base was damaged.

**Cause.** Each request had 30 s and three retries. The search for a cut stopped at any object that it only probed.

**Fix.** Downloads are bounded by silence, and each read is tried again until the command's timeout. A lost cut bounds the search from above, since every later one needs it. A lost base is passed over.

**Cost.** A wrong endpoint is reported only after the timeout.

**Tests.** `no_later_damage_is_in_the_way_of_an_earlier_time`, `a_listing_is_whole_or_fails_and_a_patient_reader_waits_for_it` and `an_object_that_takes_minutes_gets_through_and_a_small_one_that_hangs_is_given_up`.
