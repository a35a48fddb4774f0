# Runs acted on deadlines by a time that was out of date

**Found by** independent checks of the core.

**How it showed.** In two ways. [A listing left out keys that a waiting run then renewed](r2-new-waiting-renewal-hides-live-keys.md). And [after a pause, a timer found a key gone](r2-new-timer-finds-a-key-gone.md) though its `tx.now` was before the deadline.

**Cause.** A run kept the date that it was first given, whatever had happened since.

**Fix.** `execute/dating.rs` gives a run the present, by the lower bound, and runs it again.

- Cutoffs are back as they were, at version 26. They had been taken out because seed 110 of the simulator hung. It hung without them too: the simulator's stand-in for the bounds let a worker that was 120 s slow lower them, so that worker began no life. A real one is outvoted. Seed 206 failed since a check read a sheltered value's deadline, where the store goes by the date that it is kept until. Both are mended, and the simulator no longer puts slow clocks right to get round the first.
- Any run that finds a deadline passed which is after its `tx.now` is dated anew. A request at a slow worker had the timer's bug too, and so had a `put` with such a deadline.
- That alone left a second timer on the same key with its old date, since the first had deleted the key. So a timer that is over 100 ms behind the lower bound is dated anew before it runs.

The earlier options all dated a timer before it reached the engine, where a pause could still follow. As it executes, nothing can come between the bounds that date it and the bounds that it judges deadlines by.

**Then a sibling.** An independent check paused the store for 1.4 s while clients read keys with `GET`. Timers then found those keys gone up to 732 ms before their deadlines by `tx.now`. A run is dated anew only if it sees the deadline pass itself, and a `GET` or a run that expires the key first leaves plain absence. Any run that waits can meet the same. The reference used to excuse this, and no longer does. `a_run_that_waited_has_a_tx_now_that_says_so_though_a_get_expired_the_key_first` shows it with a request. [Tombstones](#the-tombstone) mend it.

**Cost.** One comparison for each run. A run that is dated anew runs twice. Cutoffs have their own entry.

**Tests.** `a_timer_that_runs_after_a_pause_meets_deadlines_at_its_own_time`, which now reads the key, and `a_run_that_finds_a_deadline_passed_has_a_tx_now_that_says_so`. The planted bugs are `timer-keeps-an-old-date` and `key-is-gone-before-tx-now`.

## Options for the sibling

The costs are reasoned, not measured. An ordinary commit must pay nothing.

1. **Expiry leaves a tombstone that holds the deadline.** A run that reads one notes it in `last_passed_ms`, as if it had expired the key itself, and `is_outdated` does the rest. This is exact, and holds across workers and failovers, since the tombstone goes wherever the key does. Only a run that meets an expired key pays. But it is a new stored form, gated on a cluster version. Listings, exports, counters and the sweep must take it for absence, and the sweep must delete it later, which is a second write for each expired key. It must outlast every date that a run may still have. Timers are retried without end, so a run whose date is older than the tombstones' life must be dated anew before it runs.
2. **Each worker keeps the latest deadline that it has acted on.** A run that is dated before that mark and reads an absent key is dated anew. Nothing is stored, and it is a few lines for one worker. But the key may have expired at another worker, so the mark must travel with keys and through the store, and a worker that takes over must start from the present. Where keys expire all the time, ordinary runs that create a key would often run twice.
3. **Date anew every run that is over 100 ms old and reads an absent key.** This needs no state and no format. But it leaves the last 100 ms, and more when the lower bound is stale, as it is just after a pause, unless the run waits for a reading of the time. It runs ordinary commits twice just when the cluster is behind, and changes their `tx.now` in clusters with no deadlines at all. A run that names keys after `tx.now` finds new absent keys each time.
4. **Let a `GET` answer without deleting the key.** This breaks "once seen gone, it stays gone", and does nothing about another run that expires the key.

The first is the one to build: it alone keeps the rule whole and leaves ordinary commits alone. It changes a format, so it is not small.

## The tombstone

The first option was built, and proved smaller than feared. A sheltered value already has two dates: its own deadline, and the date that the store keeps it until. A tombstone is such a value with a deadline of 0, kept until the real one. So listings, exports, backups and the store's sweep needed no change, and there is no second write. The transaction hides it from every layer and notes its date. The feed shows it as a delete.

- The store keeps a key for a minute after its deadline. So any run over 30 s old is dated anew before it begins, by the rule that timers had.
- The new date is at least the tombstone's. Otherwise a worker whose bounds were 50 ms behind the one that expired the key would refuse the run.
- A tombstone from the future is ignored. It was made while every clock was ahead, and would otherwise drag `tx.now` there.
- A `put` whose deadline has passed leaves one too.

While the horizon is ahead of the true time, the store would drop a tombstone at once, so none is written. The reference says so. **Cost.** One look at the first byte of each value that is read. The planted bugs are `expiry-leaves-no-tombstone` and `run-outlives-the-tombstones`.
