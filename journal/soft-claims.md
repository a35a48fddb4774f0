# Soft claims: one durable write for each settle

**The problem.** At `eb77ac0` we held 15,000 settles a second within 10 ms, no more than PostgreSQL. The store's Raft and log
threads took about 10 cores at 15,000 a second and at 60,000 alike, and the disk did 21,000 writes a second, because every batch
of claims was an entry. Each answer waited for the slowest of about four quorum writes. [Forecasts](new-keys.md) hid one of those
waits, but turned a stall of 250 ms into ended tenures, which is how [300 workers collapsed](hundreds-of-workers.md).

**How we knew that the machine could do better.** Two prototypes, which are in the history (`git log -- prototypes`). Neither
survives a fault. One 32-core machine, 42 million accounts, three synced replicas; CPU is µs a settle over all nodes.

| | Settles a second | p99 ms | CPU |
|---|---|---|---|
| `eb77ac0` | 15,000 | 12.6 | 1,184 |
| `eb77ac0` | 100,000 | 32.5 | 192 |
| With claims from memory, blind write-backs and a log for journals, as unsafe hacks | 80,000; 100,000 | 6.3; 10.2 | 207 at 100,000 |
| With every hack | 135,000; 150,000 | 7.1; 10.7 | 142; 144 |
| A skeleton written from scratch, running our sandbox | 300,000 | 6.9 to 8.2 | 66 to 68 |

Claims from memory alone were slower than before: they pay only once write-backs stop making an entry each. The hacks also ran
ids twice in an overload, probably when a leader changed under a table that nothing fenced. [The ten rules](../docs/internals/soft-claims.md)
exist to rule that out. [The fast path](fast-path.md) has each step's own figures.

## What lost

| Option | Why not |
|---|---|
| Keep forecasts, and batch claims harder | Every claim is still in an entry on three replicas, and a lost leader still ends tenures. |
| Journals with no leader | In the skeleton a lean leader cost only 0.1 ms and 4 µs, and going without needs a replication protocol of our own. |
| Not logging write-backs again | Saves 5 µs, but a new leader would lack facts that had been trimmed from their journals. |

## Where we left the first design

Each of these took out a mechanism, or closed a hole.

- **No entry opens an epoch.** A Raft leadership is never held twice, and we never resume one after a restart, so it names the epoch.
- **The leader never holds a claim.** It answers each key at once: granted, denied, "not yet" or "ask the log". A claim through the log
  registers its tenure, and is preceded by its keys' grants. That one path serves a first claim, a key that is the taker's already, and
  `Read`. The design had three.
- **Grants are persisted after 500 ms, not 2 s, and the client drops them by number alone.** Dropping them also when a write-back is
  acknowledged would cost a hash table on the engine's thread. The price is a longer replay: half a second of grants, about 50,000 for a
  group at 200,000 settles a second. We did not go lower, since once write-backs lag by more than this, each grant is written twice.
- **Epochs are pushed**, on the connection that claims use, not carried by replies to renewals. A client hears within a round trip, not within
  200 ms, and the engine and the roster know nothing of epochs.
- **The roster keeps no state for a grace period.** The leader says whom it awaits and for how long.
- **A page and its grants leave in one entry**, so a split never waits for a table to drain.
- **A retired holder counts as none** for tombstones and old ids. Otherwise a key that was only being read when its worker died would stay for ever.
- **A floor is ignored when it is applied**, if a child group is being filled. The design only stopped proposing one. The model found the hole in 15
  steps: a floor proposed just before the child's birth lets the parent drop a tombstone that the child still needs.

## What we got wrong on the way

- We took "a floor saved before the merge began" to mean before RocksDB makes the merge's filter. It chooses its runs earlier than that, and does
  not say when. A merge now uses the floor that was saved when the *last* whole merge began. RocksDB also never filters a merge operand, so a
  tombstone takes two merges anyway.
- The first table lookups were plain RocksDB reads on the claims' threads. At 100,000 a second they took 44 µs a settle, and those six threads were
  the limit of the whole cluster, at 107,000.
- Tokio's `watch` wakes its readers in a random order, which broke the exact replay of seeds.

## A stall is no longer a failure

After 250 ms without its quorum, openraft turns writes down with no election. We used to drop them, which closed every connection and spoiled every
forecast. The proposer now waits for the quorum before it proposes, and grants do not need one.

## A slow new leader fenced healthy workers

When a store leader was killed under load at 300 workers, eight healthy ones were fenced as `Awaited`. A replay shared its worker's connection
with the write-backs that had piled up during the election, and then the leader's one queue with everybody's. So the grace period
lasted as long as that backlog, and the last in line looked like stragglers.

A replay now has a connection and a queue of its own, which the proposer empties first. And a straggler's time starts over whenever
another replay is applied, since a leader that is still working through them says nothing about those that it has not reached. The clock alone would
have stopped the fencing, but left the group granting nothing behind its backlog. A script in the store's simulation has a backlog of 40 MB, and fails
if the queues are one. We have not repeated the run at 300 workers.
