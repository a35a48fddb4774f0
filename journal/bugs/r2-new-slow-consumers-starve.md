# On a very slow cluster, no consumer got any event

**Found by** `verify`, on a machine with ten times more load than cores. It reported 2,709 events as lost. All were still in the store, and came once the load had gone.

**Cause**, by reading. A lease that is spent before its delivery is renewed, and only the renewed events are given. Where each step took longer than the lease, another consumer took them first, and lost them in turn.

**Fix.** If a worker's last leasing took over half of a lease, its next first lease is longer by twice that time. That [is cut](r2-new-lease-after-a-stall.md) if it proves needless.

**Test.** `a_worker_that_is_slower_than_a_lease_takes_one_that_needs_no_renewal`. The overload itself was not repeated.
