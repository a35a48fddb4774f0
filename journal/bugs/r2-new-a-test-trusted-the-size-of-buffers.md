# A test trusted the size of the kernel's buffers

**Found by** a whole run of the tests. `a_worker_that_stops_waits_three_seconds_for_a_client_that_does_not_read` then failed 40 times of 40.

**Cause.** It needs an answer of 960 KB not to fit in the sockets. After hours of loopback traffic it did, with the earlier program too, and so the worker had nothing to wait for.
In a new network namespace the same build passed. Linux sizes a send buffer by what it remembers of the peer's address. Smaller segments and a small receive buffer did not help.

**Fix.** The client binds an address of its own. The assertion is as it was.
