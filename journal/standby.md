# A standby: a restore that keeps following

**The problem.** After the loss of a region, a restore must load every key before it serves one. For two billion that is half an hour at a million a second.

## Who loads

| Option | Why not |
|---|---|
| The command keeps running | One more process to keep alive, and all of the primary's writes go through its link |
| The oldest worker loads each cut, and then the next | 400,000 settles a second are over two million writes, and a worker takes 1.3 µs for each |
| Each worker loads its share of every cut's keys | Each would read every segment |

So whole cuts are dealt among 32 lanes, and lanes among workers. A later cut has a higher version, so they need no order. The price is that the records are seldom at any one cut.
The store therefore *releases* cuts, a promotion ends the releases, and the cluster opens once all that were released are loaded. A worker that wakes late can only load one of those again.

## What a restore could leave out, and a standby cannot

- **A restore's low-water mark stands still**, so that a deletion may come before the value that it deletes. A standby would have kept every tombstone and forgotten id for ever.
  Its token now rises every eight cuts, and the mark follows the first cut that is not loaded.
- **A restore keeps the queues' outboxes in the command's memory.** No worker of a standby sees them all, so they are stored under other names. At the promotion they and the chunks are scanned, in an order that gives whoever does it the same links.
  So a promotion takes longer if millions of timers are waiting.

## Stopping the primary

The only thing that both clusters can reach is the archive. The standby creates `promoted` there, which only one can.

**What failed.** The first design was loops with timeouts in the worker. The primary closed at once, since closing already ended every tenure, and the standby took new cuts for its sign of life.
Both were wrong with a backlog: [ending a tenure throws it away, and cuts wait behind it](bugs/r2-01-planned-promotion-loses-a-backlog.md). No simulator ran those loops.

It is now two state machines with no I/O, in a crate of their own. A simulation runs them against the real membership service, with eleven kinds of fault and two standbys, for 1,000 seeds in about 15 s.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a primary stop, and keep its tenures? | Its load's *source* becomes `yielding`, and the stage stays open. No rule of the store changes, so it works before an upgrade is finalized. | A new stage works only from cluster version 23. |
| When is the pulse written? | Always, by the two oldest workers, each without waiting for the last | Only after a claim: the first would be two slow requests late, and the standby could not tell before its claim whether the primary lives. |
| Does the pulse need the store? | It outlasts the store by 5 s | If it did not need it, workers whose store is lost would hold a promotion up for ever. |
| How far must the standby be before its claim? | At the cut that the pulse named when it began. It checks the rest. | A low lag: a primary that outruns its link would never be replaced. |
| What if stopping makes a gap all the same, as when a worker dies then? | The stopped primary makes a base, names a last cut there, and the standby crosses | Opening before the gap, with a loss |

A tenure counts as exposed through the last tick in which it had a backlog, so a primary that has lagged waits for one more cut. At first it did so only if the first wait was long.
A test of whole workers caught that, when a backlog went up at once. The simulation had missed it, since its tenures went on reporting after their end.

**Mixed releases.** A primary of version 22 has no pulse, and closes at once. A later standby first waits for a cut that is recent, allows it 60 s of silence once it has answered, and crosses the gap if it makes one.
Until it is finalized it cannot cross, so it claims only at a lag under 7 s, or after 20 s of silence. Without that, a trial with the released program left both clusters closed.
A standby of version 22 gives up 20 s after the last cut. So a finalized primary that is slow writes an answer which that release cannot read, and at which it waits.

## Crossing a gap

| Option | Why not |
|---|---|
| Load the next base beside the old state, and switch | Twice the disk, and a second name for every key |
| Empty the store, and load afresh | It writes every key twice |
| Compare the base with the store, key by key | The two clusters' shards differ, so their orders do |

The base is loaded over what there is, under a higher fencing token. Then one scan deletes each record that still has a lower one. The state in between is no cut, so every object up to the base's first cut is checked first,
which reads it twice. Until then the standby can be promoted where it is, and afterwards it needs no primary to get across.

Each base's parts are numbered from 2^37 above the last's. So a late release, or a late word that a part is loaded, is simply old, and only the last release needed a new rule.
Raising the low-water mark does not fence a late write of an old part, since it still merges into a tombstone that is not yet dropped. So the standby crosses only when no lane can load any more.

## A primary that cannot read the archive

It cannot both serve through an outage of the archive and be sure to stop for a promotion. Take two runs. In one the archive is down. In the other only the primary's link to it is, and the standby is promoted.
The primary gets the same answers in both, and has no other link to the standby, so it does the same in both. It must serve in the first, so it serves in the second. A lease from the archive would choose the other way. A primary that has a standby [now has one](bugs/r3-01-primary-serves-beside-its-standby.md), so the rest of this section holds only with no guard.

What could be narrowed was: a primary that can only read stops, so does one of which any worker can, and a worker that starts, or wakes from a freeze of 3 s, looks before it serves.

A second link would only move the argument, since a region that is cut off loses both. Clients could carry the news, but only those that reach both clusters.

## Each worker stops by itself

At first only two workers looked, to spare 600 reads a second at 300 workers, and the rest heard through the store. That needed a special case for a start and another for a freeze, and [missed an outage of the store](bugs/r2-new-primary-serves-when-its-store-is-back.md).

| Option | |
|---|---|
| A third special case: look after the store's silence | Every long election would wait for the archive, and journals can work while the membership service is out |
| Answer only within 3 s of a look that found nothing | That is a lease, so each outage of the archive would begin with a stall |
| Seal the journal on reading a claim | It needs the store, and throws a backlog away |
| **Every worker looks, and holds back its own answers** | Only one that has not been looking waits |

A standby opens no sooner than 4 s after its claim, unless the primary has named a last cut. So an answer within 3 s of a look that found nothing is safe, and a planned switch leaves no outcome unknown.

## An independent check

Each payment had an id, a counter, a split value, collections, deadlines, an event and a timer. The books balanced, ids replayed, and each timer ran once, after: two secured planned switches in a row,
with the standby killed whole and its workers killed at the promotion; a race of two standbys for a frozen primary with `--keep 10s`; a killed primary and a standby on PostgreSQL; and a restore through three workers.

- **Mended:** behind a gap with no new base, a promotion was refused even if the primary was dead, with advice to pass `--to`, which it does not take. The standby then had the best state that there was.
  Simply allowing it would have stopped a running primary and lost all since the gap, so `promote` first watches the new timeline for 4 s.
- A frozen primary that woke after the promotion acknowledged 23 commits in 0.2 s before it stopped. To prevent that, commits would have to wait for the archive.
- The loser of a race stays `promoting` for good, closed, and says that another was promoted.
