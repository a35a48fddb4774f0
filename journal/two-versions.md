# Serving only this release and the last

## The problem

`bb3b0a76` served cluster versions 20 to 25, through 32 named features. A review counted 55 checks of them in the engine, the worker, promotion, the commands, the archive and the network.
Each was a second path that only a cluster in the middle of an upgrade took, and that hardly any test did. Two known issues lived only there:
a standby that was promoted below version 25 noted no cut, and a worker from before version 22 dropped a deadline.

## Options

| Option | Verdict |
|---|---|
| Keep serving every version | Every fix needs a gate and a story for each older version. The last round added 17 features that way. |
| Pack the old programs into the new one, as TigerBeetle does | It suits one process, and not a fleet of workers. |
| Refuse an older cluster, and have its operator run `bb3b0a76` first | The least code. But what `cab0d3a5` stored must open in place, with no other program at hand. |
| Raise an older cluster to the newest version | It would shut `bb3b0a76` out, so an upgrade from it could not be undone. |
| **Raise it to the last release's version, before serving** | Chosen. |

The state machines, the store and PostgreSQL keep their checks, since an old log entry must replay as it first did. So do the lookups of quoted ids, and `compat/`.

## How it raises

A worker already had a gate, which keeps all its tasks from the store until a succession is complete. Raising is one more step behind that gate, in `crates/worker/src/raising.rs`. So no other code can meet an older view.

- **The succession comes first.** The members of a store that has gone back cannot be trusted, so recovering them before it would be wrong. The succession therefore runs under the old version's rules, and picks no salt, just as when such a cluster was finalized by hand.
- **It changes nothing while an older program runs.** A floor that rose beside old store nodes would shut out the old workers while the new ones could not yet serve.
- **It recovers older tenures itself.** The floor does not rise while any member is of an earlier release, and no engine is running to recover them.
- **It begins a tenure that runs nothing.** The membership service raises no floor without a member that speaks it, and that rule cannot change, since old logs have it. The engine's first tenure has the same address, and so replaces it.
- **A standby's cut is noted at every start that finds it missing**, and not only by the worker that raised. That worker may die in between, and `bb3b0a76` may have finalized with no note.

## What it costs

A release before `bb3b0a76` can no longer be rolled straight to this one. It stops once, or rolls to `bb3b0a76` first. After the first new worker has started, it cannot be put back.

The first version needed every store node, as finalizing does. The fixtures that open with two nodes of three showed the cost: an older cluster with a dead node served nothing.
Now a majority of each group is enough for version 25. A node that missed the floor is like one with an old disk, and stores nothing above its own floor until gossip has raised it.

## On real processes

A primary and its standby, of three store nodes and two workers each, left the real `bb3b0a76` under six clients. Each pair was rolled forward, back and forward again, finalized, and promoted.
Every receipt, timer and event was then there once, sampled ids replayed, and the archive had no gap. The machine's load average was about 30 on 32 cores.

| Start | Payments | Longest wait |
|---|--:|--:|
| Version 25 | 6,088 | 0.4 s |
| Version 22, finalized by `bb3b0a76` first | 11,198 | 0.5 s |
| Held to version 22, and killed whole | 5,450 | 5.9 s |

A standby that was promoted at version 22 had noted its cut by the time that the new program was ready.

## What went

The checks, the worker's own search for quoted ids below version 23, the handshake's care for primaries and standbys that could not cross a gap, the guard on deploys, and the interpreter's notes of what version 22 ran wrongly.
The changelog's four sections of history are now [a page of the journal](earlier-changes.md). Its steps for earlier releases take about 700 words.
