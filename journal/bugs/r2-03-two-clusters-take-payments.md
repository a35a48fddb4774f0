# Two clusters took payments

**Found by** an independent check of the standby and the archive.

**How it showed.** A primary that could only read its archive read `promoted` 39 times, and went on. On a server that ignores `If-None-Match`, two standbys both opened. A replaced primary gave stale exports and listings, and was ready.

**Cause.** The primary wrote its answer before it stopped. Nothing tried the server's conditional puts. Only runs, reads and backups asked whether the cluster was closed.

**Fix.** Stopping needs only the primary's own store. `follow` and `promote` create one object twice, and refuse a server that allows it. A replaced primary refuses exports, listings, watches and deploys, and is not ready. A worker looks for a promotion before it serves after a start or a freeze. One that could not read the archive went on serving, until it was given [a lease](r3-01-primary-serves-beside-its-standby.md).

**Cost.** If the archive hangs, a worker starts or wakes a second later.

**Test.** `a_primary_that_cannot_answer_a_promotion_stops_and_passes_nothing_off_as_current`, `a_primary_that_is_started_after_a_promotion_begins_no_tenure_that_serves`, `an_archive_and_a_standby_refuse_a_server_that_ignores_the_condition_of_a_put`.
