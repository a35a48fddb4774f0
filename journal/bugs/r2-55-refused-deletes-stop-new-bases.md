# A bucket that refused deletes got no new base

**Found by** an independent check of the archive.

**How it showed.** Once anything was old enough to drop, no base was made again.

**Cause.** The failure restarted the loop, which reviewed before it looked at the base's age, and so failed again.

**Fix.** The store is told first, and a failure to delete is logged and counted by itself.

**Cost.** None.

**Tests.** `bases_are_still_made_while_nothing_can_be_dropped`.
