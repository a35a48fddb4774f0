# A replaced primary's worker marks a new store as replaced

**Found by** an independent check of the fixes for promotion. The old region's store was emptied and created again beneath a running worker, and then refused `standby follow` for good. Nothing was lost.

**Cause.** A worker [keeps the claim through a failover](r2-new-worker-forgets-the-claim.md), and cannot tell a new store from its own that has gone back.

**Fix.** Before it uses a store that has no archive, and had no tenure before this incarnation, it forgets the claim. One that has only gone back has had tenures. It costs nothing.

**Test.** `a_store_that_is_created_again_is_not_marked_as_replaced`.

**Again.** A second check suspended such a worker until the new store had an archive of its own. It then marked that store, which was by then the live primary. The claim is now kept with the owner of the archive in which it was read, and forgotten for a store whose archive has another. The test is `nor_is_one_that_has_an_archive_of_its_own_by_the_time_that_the_old_worker_wakes`.

**A third time.** A new store that has no archive, and is in a later incarnation, looked just like the old one gone back to before its archive began. Forgetting the claim there would let a replaced primary serve. So from cluster version 26 a store keeps a random number from its first tenure, which every view shows, and a worker forgets the claim for a store that has another. The test is `nor_is_one_that_has_no_archive_and_is_in_a_later_incarnation_by_then`.
