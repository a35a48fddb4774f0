# Founders turned each other away for good

**Found by** the review of [creations](new-node-of-an-earlier-store.md), and left open then.

**How it showed.** A founder was emptied and created again before all had run at once. The others settled on its two nonces, and the store never served.

**Cause.** A settled creation never changed.

**Fix.** Such rivals share the nonces of the other founders, which a store that was created anew does not. A founder that is turned away by another asks for its introduction.
It takes that creation if it is a rival and the greater, and if its own logs are just as they were created. An empty disk, or one that has voted, never gives way.

**Cost.** None, and no format changed.

**Tests.** `a_founder_may_be_created_again_while_the_founders_run_two_at_a_time`, and for safety `a_founder_gives_way_to_no_store_that_shares_no_founder_with_its_own`.
