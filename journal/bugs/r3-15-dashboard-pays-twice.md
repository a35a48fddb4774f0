# The dashboard paid twice, and showed one token's data to the next

**Found** by an independent check of the dashboard in a browser.

## Paying twice

**How it showed.** Run a payment with no id. Run a query, or follow a link and go Back. Run the same payment again. The page had said that this would only replay it, but it paid twice.

**Cause.** Only runs with an unknown outcome were stored. Of the decided ones, the page kept the last, in memory.

| Option | Verdict |
|---|---|
| Derive the id from the request | Two operators could then never make the same payment, and an id window needs a time too. |
| Keep decided runs for the tab, or for an hour | The page's promise has no end, and a replay that nobody wanted costs one click. |
| **Keep each decided run's id in the browser's storage** | Chosen. It is under a digest of the request, so no arguments are kept. |

A query's id is kept too, since the page's list of queries may be older than a deploy that made it a workflow.

## One token's data

**How it showed.** After a `read` token was revoked, the page asked for another and went on. A `monitor` token then saw the key's value. A run's arguments outlasted *Forget token*, and were filled in for the next.

**Cause.** Nothing tied what the page held to the token that had fetched it.

| Option | Verdict |
|---|---|
| Have each page clear itself | An answer that is still on its way fills it again, and each new page must remember to. |
| Delete the stored runs with the token | A token is often replaced because a run was refused midway. The retry would get a new id, and pay twice. |
| **Load the page afresh, and store each run's owner** | Chosen |

**Fix.** A token that is forgotten or refused reloads the page, without the address's parameters, and deletes its runs' workflows and arguments. Their ids and digests stay, so the same request still replays.
A run that a closed tab has left is shown only to the token that sent it.

**Tests.** `mistakes.test.js` and `privacy.test.js` in `dashboard/test`, in Chromium.

**Cost.** About 200 bytes of the browser's storage for each distinct request. If that is full, the page sends nothing, and says so. The digest is no secret from somebody who reads that storage and can guess the arguments.
Each worker's URL has its own storage, and the browser's history still has the keys' names that were in its addresses.
