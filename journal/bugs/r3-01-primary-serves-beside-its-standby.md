# A primary served beside its promoted standby, and a promotion lost payments unasked

**Found by** an independent check of the standby.

**How it showed.** With its link to the archive cut, the old primary acknowledged 10 of 10 payments after the promotion. And a primary that lagged and was paused for 12 s was taken for dead: a plain `promote` lost 100 of 100 payments, and exited with 0.

**Cause.** A standby took 4 s of silence for death, and a primary took an archive that it could not read for one with no claim. Both are guesses. [The first design](../standby.md#a-primary-that-cannot-read-the-archive) kept them so that no outage of the archive could stop payments.

**Fix.** That promise gives way, but only for a cluster that has a standby.

- The standby asks for a *guard*. The keeper raises it in the store, and marks it in the archive once every tenure has heard of it.
- Under the guard, a worker answers only within 30 s of the start of a look that found no claim in that archive.
- Without the primary's last cut, a promotion needs `--accept-data-loss`, and waits 35 s from when it has seen both its claim and the mark. With no mark it needs `--primary-is-stopped`.
- To end a guard, the primary writes that it is lifted, and then reads the claim. The standby writes its claim, and then reads the marks. So one sees the other. That makes it safe to lift a guard for a standby that only seems to have ended.

**Options.**

| Option | Why not |
|---|---|
| A lease from the standby itself | It needs a second link, and shared credentials. |
| The pulse says that there is a guard | Two workers write it, in each timeline, and a late pulse would bring back a guard that was lifted. Numbered marks only rise. |
| The keeper looks for seats | That takes a listing each second for every archive, and an ended standby's seat stays for ever. One object, which guarded standbys keep changing, takes one read. |
| Requests wait while the lease has lapsed, as after a freeze | They would fill the worker's memory, and time out as `unknown` with no reason. A refusal says what to do. |
| Count the 35 s from the claim alone | A guard that is marked later covers looks that were not checked as strictly. |
| Any clear look renews the lease | A worker that wakes with an old view looks at no archive, or at the last one. A folder that is not mounted, and a bucket that is gone, have no claim either. So a lease names its URL, and its look also reads `archive.json`. |
| A plain `promote` claims from a silent primary, and then waits | A primary whose archive has turned itself off would stop for good, and could never name a last cut. So the command is refused with no effect. |
| Keep the operator's consent in the standby's store | A standby that is upgraded and not yet finalized could not store it, just when its primary is lost. It is in the archive. |

**What is left.** An operator's false word, by either flag. A store that goes back to before its guard, while it cannot read the archive. A paused machine whose clock stands still. Timers still commit at a primary with no lease, but nobody can see those commits.

**Cost.** Nothing for a commit: each turn of the event loop already asked the lookout, which now also compares one URL and one time. The keeper reads one more object a second, and a guarded worker two more. With a standby, an archive that is out for over 30 s stops payments. An unplanned promotion takes about 40 s, not 8.

**Test.** `two_clusters_never_both_serve_and_no_commit_is_lost_unasked_whatever_is_harmed` no longer excuses a primary that is blind, and has slow reads and lost requests among its faults. Also `a_primary_that_is_cut_off_from_its_archive_stops_once_its_standby_is_promoted`, and the others of P300 to P303.
