# The archive's recipes gave wrong balances

**Found by** independent checks of the archive and of the clients.

**How it showed.** Undoing a deploy gave wallets values that they never had, or each other's, and failed after any gap. The warehouse kept expired keys, rounded a large counter, and could not begin again.

**Cause.** Each was written, and tested, for one plain key. A restored copy ran its timers as it opened. Values were paired with keys by their line numbers. No exit code was looked at, which the test hid by running them with `bash -e`.

**Fix.** Both keep rows by key and sort key, with deadlines and exact numbers, and fail if a command does.
The undo takes a cut from before the deploy with no gap after it, and follows each row from there to the bad code's first change of it. Several cuts can have one time, so it takes one that `--to` names alone.

It reads that cut from a cluster that is still closed, where exports work and no timer runs. That took `restore --keep-closed`, which only leaves out the last steps. Deploying harmless code there first does not work, since the restore replaces it.

**Cost.** The recipes are longer, and each prints `rows.mjs`, so that it stands alone. Their files have new shapes.

**Tests.** `docs/tests/archive-recipes.test.js` runs them as printed, in a shell that goes on after a failure.
