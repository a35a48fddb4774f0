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

The only thing that both clusters can reach is the archive. The standby creates `promoted` there, which only one can, and the primary's oldest worker looks for that twice a second.
Closing a cluster already ended every tenure, so stopping needed no new rule: the primary closes, waits for the retirements, and names the next cut.

A fixed wait for that answer would turn a slow planned switch into an unplanned one. So the standby waits for as long as new cuts arrive, and 4 s more.
It also catches up *before* it writes `promoted`. Otherwise one that was stuck at a damaged object would stop the primary, and then never open.

## Left out

It does not cross a gap. That would take loading the next base over what it has, and then deleting every key that the base lacks, while it could not be promoted.

## An independent check

Each payment had an id, a counter, a split value, collections, deadlines, an event and a timer. The books balanced, ids replayed, and each timer ran once, after: two secured planned switches in a row,
with the standby killed whole and its workers killed at the promotion; a race of two standbys for a frozen primary with `--keep 10s`; a killed primary and a standby on PostgreSQL; and a restore through three workers.

- **Mended:** behind a gap with no new base, a promotion was refused even if the primary was dead, with advice to pass `--to`, which it does not take. The standby then had the best state that there was.
  Simply allowing it would have stopped a running primary and lost all since the gap, so `promote` first watches the new timeline for 4 s.
- A frozen primary that woke after the promotion acknowledged 23 commits in 0.2 s before it stopped. To prevent that, commits would have to wait for the archive.
- The loser of a race stays `promoting` for good, closed, and says that another was promoted.
