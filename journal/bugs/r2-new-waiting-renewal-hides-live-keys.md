# Listings and exports left out keys whose renewal was still waiting

**Found by** an independent check of the core, with a paused worker and also with no fault.

**How it showed.** A run that renewed 20 keys was taken just before their deadline, and then waited for them. A listing, `each` and an export that began just after the deadline had none. The run then committed, so the keys had never expired.

**Cause.** A run goes by its `tx.now`, however long it waits. That is safe among runs, because [expiry is a write](../expiry.md#who-deletes-a-key). These readers only filtered. [Writing the journals back](r2-19-listing-skips-renewed-keys.md) covered only renewals that had committed.

**Fix.** A *cutoff* is a moment at one tenure. After it, a run that finds a key alive whose deadline came before it, and would write anything, runs again with the present as its `tx.now`. Readers still only filter, and delete nothing.

- A tenure makes one as it enters a snapshot. The snapshot already waits for all that ran before, so an export needs no new message.
- A listing asks every worker for one, from version 26, and waits until all that ran before it is durable. It does so only for a page from which a key has newly expired. A tenure that has ended is sealed instead.
- A tenure begins with one, since an old run may be forwarded to a worker that no reader could ask.

A cutoff is kept by the steady clock, and turned into a time by the worker's upper bound as a run executes. So clocks that were once ahead leave nothing behind. The reader first waits 100 ms, which is how far agreeing clocks may differ.

Turning such a run away was tried first. The simulator then found requests that were refused with no fault.

**Cost.** An export starts 100 ms later. A first page reads its names twice, as later ones did. A page with a newly expired key takes 100 ms more, waits out a frozen worker's lease, and is `unavailable` while its worker cannot reach a live one.
A renewal that has waited past its deadline now loses its key if any listing of that kind, or any snapshot, came between, even of other keys.

This fix was once taken out again, [for two faults of the simulator](r3-07-runs-act-on-an-old-time.md).

**An earlier fix** was built, and undone (`0615dd87`). A reader left a key out only once a transaction had found it gone, and so deleted it. That passed the case, but had four faults of its own. An independent check found the first three.

- An export of 600,000 expired keys committed as many deletions, used up a reserve of 32 MiB, and stopped the store.
- A page gave the expired value of a key that had been made anew, with no fault.
- Expired keys counted toward a page's limit, so `each --id` did nothing in 20 s behind 20,000 of them. It had taken 0.9 s.
- An export had the old line of an expired key that was made anew while it was read.

| Option | Why not |
|---|---|
| Judge a deadline by when the run executes | Every renewal that waited would lose its key, with nobody reading. It would still race with its own commit. |
| Read only keys that expired lately | A client chooses how long its request may wait. |
| Settle an export's keys before its snapshot | Every export would scan twice, once before its headers, even where no key has a deadline. |

**Tests.** `a_listing_leaves_out_no_key_that_a_waiting_run_then_renews` and `an_export_leaves_out_no_key_that_a_waiting_run_then_renews` show the bug, and `a_listing_leaves_out_no_key_whose_renewal_is_on_its_way_to_another_workers_journal` its race with a commit.
The simulator has `no_key_is_spent_once_an_export_has_left_it_out`. Three planted bugs have `cutoff` in their names.
