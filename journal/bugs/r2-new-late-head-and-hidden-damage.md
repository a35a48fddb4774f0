# A late head turns the archive off, and one loss hides earlier damage (open)

**Found by** an independent check of the archive's claim and audits.

**How it showed.** A dump was put back beneath running workers while one write of the head took 5 s, and the cluster turned its archive off. And with a damaged segment before a missing one of the same period, `archive status` went on offering times that could not be restored.

**Cause**, by reading. `Claim::judge` takes one change of the head for a live rival, though it may be the cluster's own last write. `walk_period` stops at the first missing object, before it has read the earlier ones.

**Fix.** Commit `8d6fefa5` has a fix and a test for each. It is only partly tested, and makes a live cluster that needs over 5 s for each head look ended. So it is in the history but not in the tree.
