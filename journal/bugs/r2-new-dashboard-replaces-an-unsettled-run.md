# The dashboard replaced an unsettled run, and paid it twice

**Found by** an independent check of the clients and the language.

**How it showed.** A payment's answer was lost, and its id stayed in the form. The next payment was sent under that id, and took the place of the first in the browser's storage. The retry of the first then got a new id.

**Cause.** Stored runs are named by their ids, and were written with no look at what was there.

**Fix.** A request is not sent under the id of another that is unsettled. One that is refused as `id_reused` lets go of that id. Requests that differ only in the spaces of their JSON count as the same.

**Cost.** None.

**Tests.** "another request does not take the id of an unknown outcome", among the dashboard's.
