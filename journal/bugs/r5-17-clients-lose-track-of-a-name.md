# Clients lost track of their name's addresses

**Found by** an independent check of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| An SDK that had rested for a minute refused every call while the name server was out | It dropped its addresses before the lookup, as they might be another cluster's | It takes them back if the lookup fails. [The cluster's id](../one-cluster.md) now shows whose they are. |
| A command stayed at a worker that was cut off, though its name had moved | Any single address was taken for no news | It is compared with the last one. |

**Cost.** None.

**Tests.** `a_name_with_one_address_is_followed_though_the_old_one_still_answers`, and the tests of a client that has rested, in TypeScript, Python and Go.
