# A proxy could change which workflow a client ran

**Found by** an independent check of the clients.

**How it showed.** Behind a proxy that dropped `Leaseflow-Target` and rewrote the path, a run of `pay_v2` committed `pay`.

**Cause.** Clients repeat the target in `Accept`. The general server checks it there, but the fast path ignored it.

**Fix.** The fast path leaves any call whose `Accept` has `target=` to the general server.

**Cost.** Such calls lose the fast path, as those with `Leaseflow-Target` already did.

**Test.** `whatever_could_be_read_in_another_way_is_unusual`.
