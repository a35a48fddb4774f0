# A primary that has read the claim serves briefly when its store is back

**Found by** an independent check of the promotion handshake.

**How it showed.** A standby was promoted during an outage of the primary's store. When that ended, the primary acknowledged up to 104 payments that the standby lacks.

**Cause.** Engines learn of a claim only from a view. Requests race the calls that put it in the store.

**Open.** No fix has been tried. Closing the engine of a worker that reads the claim is not enough, since only two workers look. Sealing journals would end tenures that may have a backlog. Every worker should look before it commits again after an outage, and refuse work by itself. That changes the protocol, and needs its simulation.

**Test.** Expected to fail: `a_primary_whose_store_is_out_stops_once_it_has_read_the_claim`. It shows that the worker stays open, not the race.
