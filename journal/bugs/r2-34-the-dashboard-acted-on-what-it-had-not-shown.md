# The dashboard acted on what it had not shown, and looked well when it was not

**Found by** an independent check of the dashboard, in Chromium.

**How it showed.** A page that had been left open rolled back over a newer deploy. A link to a missing workflow chose the first one. The badge was green beside a dead worker, and only amber with most of the store dead.

**Cause.** The rollback had no condition. A `select` falls back on its first option. Only the tab remembered who had left, and the badge did not look there. It counted nodes, and never asked whether any served.

**Fix.** A rollback sends `Leaseflow-Replaces`. A missing workflow is named, and none is chosen. The overview has the status's `departed`, and `lacks_majority` for each store node. The badge is red for that, and when no worker is ready, which covers PostgreSQL too.

**Cost.** Two more members of `GET /v1/overview`. A worker that was stopped on purpose leaves the badge amber for an hour, as long as `status` lists it.

**Tests.** In `dashboard/test/mistakes.test.js`: those of a rollback, a missing workflow, a worker that has died, and most of the store dead.
