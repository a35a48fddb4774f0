# The archive is checked, and has one writer

**The problem.** The store remembered what had been *written* to the archive, and `archive status` called that restorable. Two independent checks found a dozen ways in which it was not:
a copy of the database wrote there too, a rule expired an object, a link was repointed, a mount was away. Each could have been patched. They had two causes: nobody read the archive back, and nothing said who was writing it.

## Who writes it

A copy of a store has all that its original has, and PostgreSQL cannot tell a copy from a failover.

| Option | |
|---|---|
| Only `--drill` turns the archive off | Leaves every unmarked copy, and our own store's |
| Each new incarnation turns it off | A failover at night would stop the backups |
| Compare the servers' addresses or system identifiers | A disk's copy has the same, and a real restore has others |
| A lease in the archive, which expires | Each failover would wait for it, and a waiting copy could win the race |
| **A head that names its writer's term, and the store's clock** | A head in the store's own past is its own, so a failover goes on at once. Any other is a rival's. |

Terms are those of keepers and not of incarnations, since a copy of our store's disks with their markers is the same incarnation. A copy that sees a rival write turns its archive off for good, or it would take over at the live one's next pause.
A worker displaces a rival that writes only if it has itself seen its cluster write the archive, and no failover since has taken over 15 minutes. Letting the one with the later state win was tried on paper: a worker started on the old database, weeks after a real restore, would have disowned those weeks.
An unmarked copy that starts while the live workers are stopped takes the same steps as a restore, and no rule can tell them apart. At first both got the archive. [Now neither does](bugs/r3-04-stale-copy-gets-the-archive.md), until an operator asks.

The head also names the last cut, which makes the loss of an archive's end an error. It goes to two objects in turn, so neither is written more than once a second. It needs no conditional put.

## Reading it back

The rule is one subtraction: the times that the status offers, less those that the archive's objects serve, are a gap.

- Checking each segment before its cut is written is 600 requests a second at 300 workers, which is [what made it fall behind](archive.md). It also misses all that is lost later.
- Reading everything finds damage too, but a month of four workers is 26 million objects. Listing takes a thousand names a request. So there are both, at different paces, and a period whose count of names has not changed is not read again.
- A lost page needs only a new base, and no new timeline. It gets one all the same, so that there is one way to heal. That costs the feed a gap which it could have been spared.
- An empty folder is never adopted, since it may be a bare mount point. A write that is under way as a mount goes can leave one object there, so `archive.json` is written again only beside two.
