# Listings and exports left out keys whose renewal was still waiting

**Found by** an independent check of the core, with a paused worker and also with no fault.

**How it showed.** A run that renewed 20 keys was taken just before their deadline, and then waited for them. A listing, `each` and an export that began just after the deadline had none. The run then committed, so the keys had never expired.

**Cause.** A run goes by its `tx.now`, however long it waits. That is safe among runs, because [expiry is a write](../expiry.md#who-deletes-a-key). These readers only filtered. [Writing the journals back](r2-19-listing-skips-renewed-keys.md) covered only renewals that had committed.

**Open.** One fix was built, and undone (`0615dd87`). A reader left a key out only once a transaction had found it gone, and so deleted it. That passed the case, but had four faults of its own. An independent check found the first three.

- An export of 600,000 expired keys committed as many deletions, used up a reserve of 32 MiB, and stopped the store.
- A page gave the expired value of a key that had been made anew, with no fault.
- Expired keys counted toward a page's limit, so `each --id` did nothing in 20 s behind 20,000 of them. It had taken 0.9 s.
- An export had the old line of an expired key that was made anew while it was read.

Not tried: a reader asks every worker to end, or to date anew, the runs that it took before the reader's time.

| Option | Why not |
|---|---|
| Judge a deadline by when the run executes | Every renewal that waited would lose its key, with nobody reading. It would still race with its own commit. |
| Read only keys that expired lately | A client chooses how long its request may wait. |
| Settle an export's keys before its snapshot | Every export would scan twice, once before its headers, even where no key has a deadline. |

**Tests.** `a_listing_leaves_out_no_key_that_a_waiting_run_then_renews` and `an_export_leaves_out_no_key_that_a_waiting_run_then_renews` are expected to fail. `an_export_leaves_out_an_expired_key_that_is_made_anew_while_it_is_read` guards the next attempt.

**A second fix** is in history and not in the tree (`cd8645dd`, through `af334a1f`). A listing or a snapshot makes a cutoff at every tenure, and a run that found a key alive past its deadline then runs again with a later `tx.now`.
It passed the case on real processes, on both stores. But with it and [the fix of retries](r2-61-retry-meets-a-query.md) beside it, two requests never ended in the simulator's seed 110. The cause has not been looked for.
