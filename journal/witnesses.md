# Workers as witnesses of what was committed

## The problem

A node is [put back with its marker](bugs/new-marker-as-old-as-its-disk.md), a second had missed the last writes, and the third is away. The two cannot tell this from a crash, and serve.
In 2 runs of 21 that lost 500 payments. Yet every running worker had had answers from further on in those logs.

## What was built

- A leader names its last committed entry ahead of its answers, by id and digest. That is one small frame for each entry, in the same write as the answers, and no round trip.
- A worker keeps the latest for each group. It shows that in the greeting of each connection for requests, and shows them all to a node whenever its probes reconnect.
- A replica helps no candidate that lacks it, while a voter that may have it is silent. This is the wait that a peer's committed entry already causes, so `status` names the node, and `go-on-without` ends it.
- A node that has just started gives workers a second to connect, if a voter is silent.
- A leader that lacks the entry does not serve that worker. If it is of the leader's own term, the leader was put back with its memory, and stops. Otherwise it logs an empty entry, which a leader that was merely deposed cannot commit. If it can, the write is lost, and workers start afresh.

With real processes and payments flowing, 8 runs of 8 then waited for the third node, and lost none of about 2,800 payments each.

## Options

| Option | Why not |
|---|---|
| Only the leader is told, and waits | By then it has been elected, and has committed an entry in that place. The node that has the writes could no longer win. |
| The id alone | A leader that is put back with its memory uses the same ids again, within milliseconds under load. |
| Showing an entry only when a session dials | A group that no worker is calling would go on without its writes. |
| A leader that lacks the entry stops for good | One wrong witness could stop each leader in turn, and so could a restore of every disk. |
| Saving what was shown | A wrong witness would outlast a restart. Running workers show it again anyway. |

## Why no witness holds a store down

| After | What ends it |
|---|---|
| `go-on-without` | The group skips terms, and entries from before that are not waited for. The new incarnation turns those workers away. |
| A re-creation | The nodes turn away workers of another creation or incarnation before they hear them. |
| A restore of every disk | Every voter answers, and none has the entry, so there is nobody to wait for. Workers start afresh. |
| An entry that never was | The leader ends that worker's incarnation, and followers forget it in a second. With no leader and a silent voter it cannot be told from a true one, and takes that voter or an operator. |

## What it made needless

Nothing. Runs, deference and the second round all work while no worker runs, as after a power cut, and a witness does not.

## Two delays that its tests brought out

Scripts that had passed with little time to spare failed once messages were drawn in another order.

- A starting node asked its peers in rounds. One that was a moment late to listen was asked again only when a silent one had timed out, a second later. It is now asked again at once.
- With dials of 1.5 s, a failover took 20 s, since a candidate waited for its voter's survey and then for its own. A replica now surveys as soon as it misses its leader.

## A leader that needs no election

The first run with a *cut* in place of a killed second node lost writes at once, in two groups of eight. They were those that the cut node had led. It still led them, in its own belief,
and its follower had been put back to before the election that deposed it. When the cut healed, the two committed in the old term, though workers had shown both an entry of the next term for five seconds.
The guard even helped, by logging its empty entry. The loss was noticed, three replicas stopped, and the store waited for an operator. Every script had killed the stale node, and so had always needed an election.

A replica that has been out of touch for 250 ms, and holds a witnessed entry of a later leadership than its vote, now takes a vote for nobody. That ends its own leading, or its following, and the election is then held up as before.

| Option | Why not |
|---|---|
| Only the leader steps down | A node that is cut off from its peers is mostly cut off from workers too. |
| Followers refuse a leader that is older than a witness | One wrong witness would stop the group, since no leader could commit the entry that exposes it. |
| Taking the witnessed leader's own vote | That counts as hearing from a leader, so the witness would be forgotten. It may also name this very node. |
| A vote for nobody in the witnessed term | After every ordinary partition, the old leader would depose the new one. It takes the term before, unless it is in that term already. |

A node that had just started waited a second for workers before it voted, but not before it followed. That [has since been mended](bugs/r2-27-put-back-node-follows-a-deposed-leader.md).

## What is left

If every node and every worker that knows better is down or cut off until the others have gone on, the writes are lost from the history that is served. Nothing that is up differs from a crash.
The node that has them stops that replica when it is back, and [an operator chooses](bugs/new-all-nodes-set-data-aside.md).

Witnesses do not narrow two other losses. [Removed nodes](bugs/11-removed-nodes-form-a-second-store.md) are a second store only while they are cut off from all who know of the move, and any worker with a later entry knows of it.
A [child that goes on from old copies](bugs/new-child-goes-back-to-before-it-was-filled.md) already waits for an operator, and no disk has its keys.

## A second check

The fix for a deposed leader was read independently, and held in 150 new seeds with witnesses, 300 with put-back nodes and 30 each of four other kinds. It left this:

- A worker that shows entries which never were, billions of terms ahead, can raise a cut-off replica's term so far that its peers refuse it, even after a restart. That was reproduced. A jump of over 2^19 terms
  would also make a later fork look abandoned. Both take a node that lies, which the fault model leaves out.
- By reading, the cut-off loser of a split vote can depose the winner once.

The two tests of an operator's choice of history failed once, together, at a load of about 60: node 1 was found stale before node 0 was back, so the fork that they set up never formed.
The test's first client knew of node 1's later boot. It resends its grants to each new leader, and passes its map on if finding that leader takes over 25 ms. So the node was rightly found stale.
With 60 ms added to each of a search's dials, 6 of 6 runs failed in that way, against 0 of 6 without the delay, and 0 of 30 with the client dropped first.
But a search that is under way outlives its client by two seconds or so: with one forced, 6 of 6 still stalled. So the client has a runtime of its own, which is ended, and then 0 of 6 did.
