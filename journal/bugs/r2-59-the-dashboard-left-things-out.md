# The dashboard left things out, and took a deploy for a fault

**Found by** an independent check of the dashboard, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A deploy raised an alarm for a moment | Workers' samples are up to a second older than the view | A worker that is behind is "Deploying" for 10 s |
| A typed id was refused under an id window | Only the page's own ids had a time | Every id gets one, which is kept with it |
| "No failure to show" beside dead letters | Workers forget failures when they stop | The empty table counts the letters, or says that it cannot |
| A key's deadline was missing | No call gave it | `GET /v1/leases/{key}` has `expiresAtMs` |
| Entries were respelled, and some characters could not be seen | They were parsed and printed again | Their text is cut out of the answer, and such characters are marked |

The deadline is not in `GET /v1/keys/{key}`, since that answer passes between workers and would have needed a new format. The lease's lookup had the record already.

**Cost.** One more member of that answer. The deadline is read just before the value, and not with it.

**Tests.** One for each row, in `dashboard/test/mistakes.test.js`.
