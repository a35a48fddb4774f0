# An SDK stayed at a replaced primary, or left a live one

**Found by** an independent check of [the rule of one cluster](../one-cluster.md), before its release.

| How it showed | Cause | Fix |
|---|---|---|
| With a primary and its standby in the URLs, clients had no commit for 17 s to over 45 s after a promotion. New ones lost calls at the standby. | A closed cluster answers a run as `unknown`, which holds the call there. Only a new call at the other cluster asked who was closed. | A new call passes over a closed address while another may be open. Once two clusters have been met, a worker that fails a call is greeted. |
| An id was paid again at another cluster, half a minute after the first was back. | One missed greeting began 30 s that ran out with nobody asking. | Only a greeting that is missed after those 30 s ends them. |
| A client that had rested for a minute left its cluster during a restart of 2 s. | It began afresh with each address, and one that has never answered gets no 30 s. | It remembers which addresses it knew, in Python across event loops too. A name that is being looked up again may still have them. |
| A balancer moved a client between two live clusters. | The second in which a changed address is asked again ran out while the client was idle. | It must also have been greeted eight times with no word of the old cluster. |
| At workers of `4ff888ae`, a call in doubt was paid again when its address moved to another cluster. | After a failed upgrade it went by plain HTTP, which they do not check. | It waits for a batched connection, if the address has named its cluster only in upgrades. |

**Cost.** The calls that first meet a replaced primary still wait out their time, since they are in doubt.

**Still open.**

- Such a call still goes to those workers by plain HTTP if it fits no frame, or the address has never taken an upgrade, or a newer worker was there before.
- Behind a balancer that takes strict turns between two clusters, a command fails rightly, but blames the protocol's version.
- Python's `islice(events, n)` leaves each slice's last event unacknowledged. Each `for` gets its own iterator on purpose, so that a `break` acknowledges nothing, and a slice looks the same.

**Tests.** Each SDK's tests of `home`.
