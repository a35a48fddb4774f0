# Under an id window, a once-only timer ran again

**Found by** an independent check of time, queues and layers.

**How it showed.** Every ride scheduled a bonus under `welcome:ann`. With a window of 10 s, the bonus was paid again after 18 s.

**Cause.** Removing a timer's message unpinned its id. Once the window had dropped the outcome, nothing said that the id was used. A request is guarded by its first-sent time, and `tx.schedule` has none.

**Fix.** An id that a workflow chose stays pinned. One that was made up is released as before, since its checksum already marks it as used. Scheduling an id that has an outcome also pins that, which covers an id that a client ran first, and one that the last release has released and not yet dropped.

Giving `tx.schedule` a first-sent time would keep the store bounded. But it would be a new option that every caller must remember, and a once-only id has no natural time.

**Cost.** One outcome on disk for each chosen id, for good. An id that the last release has already dropped is still unknown.

**Tests.** `an_id_that_a_workflow_chose_is_for_one_timer_however_many_windows_pass`. The simulator now requires that just the chosen ids are pinned at its end. The planted bug is `chosen-timer-id-is-forgotten`.
