# The store's time, from a majority of its nodes

## The problem

A timer was due when a worker's clock and the meta leader's both said so. Where three machines each have a worker and a store node, as in the Kubernetes manifests, those can be one clock.
With that machine a day ahead for 5 s, 30 of 30 timers ran an hour early. The same clock took an eighth of a second off the id window each second.

## Options

| Option | Verdict |
|---|---|
| Each worker asks several nodes | Not built. The id window moves inside the meta state machine, so it would need a second mechanism. |
| Followers refuse an entry whose time is ahead of theirs | Not built. A wrong clock would then stop the meta group, and it would change Raft. |
| Readings ride on Raft's heartbeats | Not built. It touches the path of a commit, and a group of one replica has none. |
| Readings ride on the answers to probes, and the leader stamps each meta entry with the majority's time | Chosen. No new message, and nothing that is stored or applied changes. |

## What had to be thought about

- **Too few readings.** With one node of three down, the lower of two is taken, so a slow clock makes timers late and a fast one does nothing. With none, the leader's own clock cannot be trusted, and waiting
  would stop every renewal behind a path that drops only probes. So the time then runs from 1970: leases go on, and nothing is due.
- **Jitter.** The logical clock adds up every step forward and ignores steps back. A median that wobbled with each probe's delay would run it fast, and expire workers early. So a reading is kept while later ones agree with it.
- **The leader's monotonic clock** counts readings on, and a tool that fakes time moves that too. So it is taken in steps of at most 125 ms.

A worker had two estimates of this time. The other went with [the dates of imports](confirmed-batches.md).

On PostgreSQL, and on one node, the store has one clock. [The docs](../docs/reference/events.md#the-stores-time) say what holds there.

The scripts are in `crates/store/src/simulation/clocks.rs`, and the planted bug is `store-time-from-its-leader-alone`.
