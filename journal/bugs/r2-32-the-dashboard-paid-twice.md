# The dashboard paid twice

**Found by** an independent check of the dashboard, in Chromium.

**How it showed.** A double click on Run made two payments. So did a reload after an unknown outcome, and another press. A gateway's 502 with JSON left "Running…" on the page for good.

**Cause.** An answer came sooner than the second click, and ended the id's life. An unknown outcome's id lived only in a field. And any JSON was taken for a worker's.

**Fix.** The same request keeps its id until the user asks for a new one. A pause after each answer would have kept the old way of repeating a run, but any pause is too short for somebody.
Each run is put in `localStorage` before it is sent, and stays until its outcome has been shown. `sessionStorage` would have lost it with the tab.
`api.js` checks the shape of every answer against its status, for all pages, and makes any other an `unknown`.

**Cost.** Repeating a run takes one more click. An unsettled run's arguments stay in the browser's profile. A worker at another address does not see them.

**Tests.** The first seven of `dashboard/test/mistakes.test.js`. "a run whose answer is lost takes effect once" pinned a second payment for a second press, and now asks for a new id first.
