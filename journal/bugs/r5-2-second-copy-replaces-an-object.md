# A second copy of a write could spoil an object, and such copies had no bound

**Who found it.** [A run at full size](r4-broken-off-copy-spoils-an-object.md), and a review of the code.

**The cause.** A second copy overwrote the first, and MinIO can be left with half of each if its sender dies just then. A copy that lost was detached, so it counted against no bound, and its time limit never fell.

**The fix.** Segments, portions, pages and cuts are written only if they are absent. A copy that finds an object reads it, and replaces it only if it differs, so damage is still mended. At most 16 writes have two copies out. The time limit halves when a quarter of it was enough.
Heads and tokens are still overwritten, since they must be renewed. There are two heads, and the audit writes spoiled tokens again.

**What it cost.** One read for each copy that loses.

**Tests.** `a_second_copy_leaves_a_whole_object_alone_and_mends_a_damaged_one` and `only_so_many_copies_that_have_lost_are_left_running`. We did not spoil an object on a MinIO of several drives again.
