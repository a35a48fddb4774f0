# The dashboard paid twice, and asked with old figures

**Found by** an independent check in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A payment ran again after a typo, or after Forget | An id that the page had left in the form passed for a typed one | Only an id that the user has edited beats the request's own. |
| It ran again with its members in another order | Only spacing was ignored | The digest is of the parsed arguments. The earlier digest is still looked up. |
| It ran again at another worker's dashboard | A browser keeps storage for each address, and nothing lets one read another's | The page says so, and shows the id and the time to take along. |
| Promote said "0 differences" of a trial with 200 | The counts were from when the page opened | They are fetched before the question and after it, and every 2 s while a trial is open. |
| Roll back ended a trial with no word of it | | The question names the trial. |
| Back showed a key's name to the next token | Only the present entry of the history was cleaned | Each entry is marked with its token's visit, and loses its query under another. |
| Values stayed after a prefix's token had ended | Polling stopped at the first 403 | It goes on at `/v1/`, which any good token may ask. |
| A run that got only a 401 "may have committed" | The page was loaded afresh before the run heard | The run is forgotten first, and the dialog says that it was refused. |

The arguments of that last run are not kept, since the next token must see none of an earlier one's.

**Cost.** A page with an open trial, or with a token that may not monitor, makes one more call each second or two.

**Tests.** `dashboard/test/mistakes.test.js` and `dashboard/test/privacy.test.js`.
