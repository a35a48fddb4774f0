# A clock that had been ahead barred deadlines, and emptied restores

**Found by** an independent check of expiry.

**How it showed.** A cluster on one machine ran for 40 s with its clock far ahead. After that was put right, every `ttlMs` was refused, and a restore lost each key with a deadline and reported success.

**Cause.** The expiry horizon had followed the clock, and never falls. Record groups take any idle key behind it for gone.

**Fix.** A value whose deadline is behind the horizon is *sheltered*: it is stored with a second date, the horizon, which is the one that the store drops it by. Runs, imports, restores and standbys all do so.
While the horizon is ahead, the sweeper scans for keys that have expired and reads them, so their disk still comes back. A standby's horizon no longer passes its primary's time, and it stands still during a restore.

Lowering the horizon was designed first, and not built. Replicas drop rows at different times, so a key would come back on some and not on others. A late request, a split, or a compaction that had begun could each apply the old horizon to a new key.

**Cost.** A new form of value, from cluster version 23, with nine more bytes. A paced scan of the users' keys for as long as the horizon is ahead.

**Tests.** `a_key_behind_the_horizon_lasts_until_its_deadline_and_then_gives_its_room_back`, `a_restore_keeps_a_key_whose_deadline_is_behind_the_horizon`
