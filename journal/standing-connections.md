# A failover that opens no connection

**The problem.** After an election every worker dialled the winner: twice for each record group, to resend and for its write-backs. For a journal group or the meta group it dialled every replica.
A worker that had found no leader for a second also dialled every node, to ask whether the group had moved. With 300 workers, each of these is hundreds or thousands of mutual TLS handshakes, on the one thread
of a node that accepts. Live workers' renewals were then late, and a killed leader cost a second whose p99 was 750 ms or worse.

**What we built.** In a crowded store, each client keeps one [standing connection](../crates/store/src/net/standing.rs) to each node. Calls to a leader, surveys and requests for a status open a
[stream](../crates/net/src/streams.rs) on it, and greet the node there as on any connection. So the check of what a worker has witnessed is made when the stream opens, however old the connection is.
A session that is still on a stream after 2 to 10 s dials for itself, and moves over at a moment when it is owed no answer.

## Options

| Way | Verdict |
|---|---|
| Five spare connections to each node, greeted when they are taken | Built first, and kept in `8ab412e4`. They cost five handshakes and descriptors for each pair, take seconds to refill, and by the code run out when a node wins three groups or workers survey. |
| All sessions on streams for good, on two connections for short and long messages | Not built. A connection is handed to the thread of its group, but a stream is read by one thread and served by another. That is two more wake-ups in every commit. A long message would also have to be told from a short one before it is sent. |
| **Streams at once, and a connection of its own later** | Chosen. A calm cluster has the same connections and threads as before, and one idle connection more for each pair. |
| Streams in every store, crowded or not | Not built. Six workers' handshakes take milliseconds, and their traffic is what would suffer from a shared thread. So a store that is not crowded runs none of this. |
| Resuming TLS sessions | A resumed session shows no certificate to judge, and TCP's round trip and the key exchange stay. |
| Announcing the leaders of journal groups and of the meta group too | Not built. A session that is owed an answer already waits at the other replicas from 250 ms on, and an election takes 400. With streams that wait costs no handshake. The search must stay in any case, for the last release's nodes and for clients that never claim. |

**The library** is `h2`, which the program already had. We did not try `yamux`. A simulation must replay, and `h2` looks at the wall clock only to forget streams that were reset,
and we have it forget them at once. Its limits against floods of resets had to be raised, since a search gives up on most of the streams that it opens.

## Figures

**Nothing here was timed.** We got no idle machine, so the goal of 300 ms for a killed leader's worst second is unproved, and so is the gain of each change. On a busy machine that second's p99 was 0.7 to 1.1 s
with every program, and 3.4 s in one run with streams. These are counts of calls to `connect`, from workers to store nodes that were still up. They are from `bench --crowd --workers 48 --stores 6 --rate 500`, with a call interval of 2 ms.

| | The 2 s before the fault | The 2 s from it on | Later |
|---|---|---|---|
| Killed leader, before | 0, 0 | 130, 170 | Nearly none |
| With spares, which were still being dialled | 136 | 276 | Up to 75 a second, for 9 s |
| With streams | 87, 22 | 57, 28 | Up to 32 a second, for 10 s |
| Frozen zone, before | 3 | 238 | It collapsed, though it was slow before the fault too |
| With streams | 14 | 10 | 375 in the 2 s of its return |

So with streams a fault adds little or nothing to what was being dialled anyway. That was sessions which left their streams, and the fault of the first draft below, which this program still had.
In the simulation, which has the final code, one worker dials surviving nodes 5 times in a failover without streams, and 28 times in 5 s with no leader. With streams it dials none.

**What is left is between workers.** With the zone frozen, 32 live workers dialled other workers 145 to 243 times a second, against 55 before. Those counts include dials to the frozen workers. A worker in the rig
settles 20 rides a second, so it is still meeting peers for the first time when the fault comes. One of the target's has met them all.

A standing connection is given up with its node's probes, after 2 s of silence. So a store that is starved for that long falls back to handshakes.

**A wrong first draft.** A session whose own dial failed tried again every few seconds. But an idle session may be on a stream to a node that has since handed its group over, and each worker then dialled that node for ever.
Only counting the dials of real processes showed it. Such a session now hangs up, and searches at its next call.

## The other dials of a failover

These are from reading the code, unless they have a count.

| Who | When | Verdict |
|---|---|---|
| A recovery | It opens sessions to the dead tenure's journal group, and retires it at each record group | They are streams now |
| Gateways | Every worker and every gateway already has a connection for claims to each node | None is opened |
| Store nodes | A pre-vote, a vote, appends and a few checks, for each group and follower | Six nodes dialled each other about 40 times a second, and 100 while one was dead. That does not grow with the workers, so it is left. |
| The archive | A keeper reads the store through its worker's client | Nothing of its own |
| Workers to each other | A worker dials another when it first has something to say | Not changed. See the figures. |
| A node that returns | Each worker dials it for probes, testimony, claims and streams | Four handshakes for each worker, before the node leads anything |

## A test that was wrong

Answering logged claims from the cache changed the simulation's timing, and `no_group_that_has_lost_a_write_answers_while_the_second_old_disk_is_away` failed: a group that lacked a committed entry seemed to answer.
In a later build, 2 seeds of 149 failed. In both, a follower had been sent the entry, and had it on its disk within 10 ms of the moment at which the test looked. So nothing was lost, and the group was right to go on.
The test now looks for the committed entry itself, just before the old leader starts again.

## What is left

- `no_leader_is_replaced_while_every_machine_is_starved` fails at its last assertion, that no two nodes suspect the same one. It has no client, so it opens no stream. We have not run it without these changes.
- Clippy has not finished on the final code, and the tests of real processes last ran before the first draft was mended.
- Time it on an idle machine, and give the promise a row in the list.
