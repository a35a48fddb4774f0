# A lowered memory limit made a run five times slower

**Found by** an independent check of the language's fixes, before their release.

**How it showed.** Beside a table of 100,000 objects, a run with no garbage took 14 ms under a limit of 1 MiB, and 2.6 ms by default.

**Cause.** A low limit brings collections forward, and each walked every object of the snapshot, though those are immortal.

**Fix.** Sealing takes them off the collector's list. What they refer to then counts as held from outside.

**Cost.** None.

**Tests.** `collecting_takes_no_longer_beside_a_large_table`.
