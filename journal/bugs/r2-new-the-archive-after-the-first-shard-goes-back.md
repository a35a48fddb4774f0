# The archive went wrong after the first shard was restored

**Found by** an independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A commit was left out with no gap, if its worker died at once | Another shard had times ahead of the restored clock. Only a live worker's report was checked for that. | A dead one's segments are checked too |
| A plain payment made a second gap, any time later | The same, noticed only when such a key was used | The archive's head has the old clock, and the restored store skips past it |
| `--keep` went back to a shorter one | It was only in the store | The longer of the store's and the archive's is taken |
| From a dump older than `archive start`, the cluster was refused its own archive | Its name was drawn at the first start | On PostgreSQL the name is the cluster's id |

In that last case the archive is still off until it is started, since nothing in the restored store says that there was one.
A worker that has run on says so, and `status --check` fails. It does not start the archive, or a store that was emptied for a restore would become that archive's latest state.

**Cost.** None. The rules hold from cluster version 23.

**Tests.** `a_dead_tenures_segment_that_is_ahead_of_the_clock_ends_the_timeline`, `a_worker_whose_store_goes_back_to_before_the_archive_says_so_until_it_is_stopped` and `no_copy_writes_the_archive_until_the_live_cluster_has_ended`.
