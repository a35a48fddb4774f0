# A promoted standby does not load a later shard again

**Found by** an independent check of the fixes for reopening. The second of two shards was restored from a dump taken while it followed. The cluster served without 48 of 100 archived payments, and still said that none was lost.

**Cause.** The load's stage is on the first shard, and stays ended. Nothing asks whether another shard's load has.

**Open.** A new incarnation could put the load back in doubt if any shard's has not ended. That has not been tried. By reading, it is not enough: opening again would bring back the old primary's code, id window and tokens over later changes. It would also overwrite what clients have written to a shard that has already served in this state.
