# Listings and exports left out keys whose renewal was still waiting

**Found by** an independent check of the core, with a paused worker and also with no fault.

**How it showed.** A run that renewed 20 keys was taken just before their deadline, and then waited for them. A listing, `each` and an export that began just after the deadline had none. The run then committed, so the keys had never expired.

**Cause.** A run goes by its `tx.now`, however long it waits. That is safe among runs, because [expiry is a write](../expiry.md#who-deletes-a-key). These readers only filtered. [Writing the journals back](r2-19-listing-skips-renewed-keys.md) covered only renewals that had committed.

**Fix.** A reader leaves a key out for its deadline only once a transaction has found it gone, and so deleted it. One that is found stays in, and an export gives it as the snapshot has it, with the old deadline. That also replaces the write-back for later pages.
Keys that the store has forgotten need no transaction. Nor do those of a standby or an unfinished restore, where nothing runs. Backups and the archive's bases do not filter by the time.

| Option | Why not |
|---|---|
| Judge a deadline by when the run executes | Every renewal that waited would lose its key, with nobody reading. It would still race with its own commit. |
| Read only keys that expired lately | A client chooses how long its request may wait. |
| Settle an export's keys before its snapshot | Every export would scan twice, once before its headers, even where no key has a deadline. |

**Cost.** Nothing on the path of a commit, and no format.

- The first reader to meet an expired key pays for a transaction, which may move its lease, waits for its holder, and puts a deletion in the change feed. This was not measured at size.
- Like a `GET`, that may overtake the waiting run, which then finds the key gone.
- A first page reads its names twice, as later ones did. Expired keys now count toward a page's limit on the built-in store, as they did on PostgreSQL, so more pages are short.

**Left open.** The transaction sees the key as it is now, and not what first happened to it after an export's snapshot.

- A key that had expired untouched, and is made anew during the export, looks renewed. So the export has its old line, whose `expiresAtMs` has passed. This fix brought that in. It is the lesser error, since a reader can drop such a line, and cannot make up a missing one.
- A key that the waiting run finds, and that is gone again before the export reaches it, is still left out. That has no test.

**Tests.** `a_listing_leaves_out_no_key_that_a_waiting_run_then_renews`, `an_export_leaves_out_no_key_that_a_waiting_run_then_renews`. `an_export_leaves_out_an_expired_key_that_is_made_anew_while_it_is_read` is expected to fail.
