# A planned promotion lost the primary's backlog

**Found by** an independent check of the standby and the archive.

**How it showed.** With a lag of 21 s, the standby opened without 1,000 of 1,300 acknowledged payments. With one upload that took 25 s, it opened without 100 of 120. Each time it said that the primary had not answered.

**Cause.** The primary ended its tenures as soon as it saw the promotion, and a backlog that is old is only in their memory. The standby took only a new cut for a sign of life, and cuts wait behind uploads.

**Fix.** [One handshake](../standby.md#stopping-the-primary). The primary refuses work, uploads everything, and only then ends its tenures. It shows that it lives by a pulse.

**Cost.** Two small writes and two more reads of the archive each second. A planned switch refuses work for about a second longer. An unplanned one takes about 8 s, where it took 4.

**Test.** `a_primary_with_a_backlog_stops_at_once_and_is_waited_for_until_it_has_uploaded_all`, and the simulation `two_clusters_never_both_serve_and_no_commit_is_lost_unasked_whatever_is_harmed`.
