# A gap stranded a standby, and a clean stop made one

**Found by** an independent check of the standby and the archive.

**How it showed.** After any gap a standby stopped for good. `cluster down` and `up` always made one. After a clean stop of every worker, the archive lacked about the last 20 payments.

**Cause.** Crossing had been left out. `down` deleted the store nodes' markers, so the next start looked like a power cut. A worker left its last segments and the cut to another, and there was none.

**Fix.** The standby [crosses by the next base](../standby.md#crossing-a-gap), as it does past an object that is lost. `down` keeps the markers. A worker that is stopping waits for a cut that has all its commits, for as long as the archive gets on.

**Cost.** Crossing needs cluster version 23. With the archive on, a worker stops about a second later, or when its backlog is uploaded. `down` leaves a small folder in shared memory for each store node.

**Test.** `a_standby_crosses_gaps_and_drops_what_was_deleted_within_them`, `a_standby_is_not_moved_off_its_cut_by_a_base_that_is_damaged`, `a_worker_that_is_stopped_with_a_backlog_leaves_nothing_out_of_the_archive`, `a_clean_down_and_up_makes_no_gap`.
