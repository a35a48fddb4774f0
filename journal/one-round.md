# A commit in one round

## The problem

[A second round](bugs/new-follower-forgets-a-commit.md) had been put before every answer, so that a write which is lost with a put-back node is always noticed.
It costs a round trip between store nodes and one more sync on a quorum. With zones 1 ms apart and syncs of 0.5 to 1 ms, timers in each process put it at 3.1 ms of a 10.2 ms median.

## Options

| Option | Lost in silence, in seeds that put a minority back | Gain |
|---|---|---|
| Always the second round | 0 of 500 | |
| Never, as in plain Raft | 51 of 500 | p50 7.0 ms across zones |
| None once both followers have the entry | 6 of 500. Two followers can commit what their leader's disk lacks. | |
| None once all but one have it | 12 of 500 | |
| **None once every voter has it** | **0 of 1,500** | p50 6.9 ms and p99 9.9 across zones, from 10.2 and 14.1 |

Those figures are a prototype's, at 30,000 settles a second through a delaying proxy. So waiting for the third replica costs nothing that can be measured, and it is
*stronger* than the second round: after any minority goes back, a majority still has the entry, and Raft keeps it.

The second round begins if the last voter is 1 ms late, or 10 ms in a record group, and at once if the last answer needed it.
Journal groups lose their *spare* follower, which was sent entries only every 4 ms. That takes back the CPU that the round had cost.

## Changes of membership

A replica that is put back campaigns among the voters of its own time, so "every voter" has to say which. The prototype read them from Raft's metrics at the time of the answer,
and was not tested under moves. Two things were wrong with that, by reading:

- The metrics may lag behind the log. So the log itself now remembers the last change that it was given.
- A change and an entry can reach a follower in one write, before it knows that the change before them is committed. A node from before both could then fork the group unnoticed,
  if the others lost power at once.

So the short way is taken only if the latest change was committed before the entry was proposed, and none has been logged since. A put-back node's voters are then these, or the ones just before,
and it cannot win without one that has the entry. Or they are older, and a quorum's disks show that the change after them is committed, which is all that the second round would give.

`seeded_answers_wait_for_every_voter_or_a_saved_commit` looks at the disks at each answer, while replicas keep moving on disks of very different speeds. It catches a leader that leaves out its own disk in
16 seeds of 16, one that leaves out the outgoing voters in 8, and one that ignores changes in 9. `seeded_copies_of_a_minority_never_lose_an_answered_write_in_silence` then really puts nodes back, in half of its seeds during moves.

## With a node down

Then every answer needs the second round, just when a lost zone makes time short.

| Option | Verdict |
|---|---|
| Treat what the two live nodes have logged as committed | One sync, but an ordinary crash of the leader would then look like a fork. Not built. |
| Rely on [witnesses](witnesses.md) | A loss would be noticed only while the worker lives, which is weaker. Not built. |
| The leader syncs first, and the follower saves the entry and its commit in one write | Three syncs in a row, since the leader must still save the commit. Not built. |
| **The leader says when its own disk has the entry** | Built |

Of three replicas, the leader and one follower are a quorum. So a follower that has synced an entry in its leader's term, and hears that the leader has, knows that it is committed, and saves that at once.
The leader saves it on the follower's first answer. Both second syncs then overlap the trip back. In the simulation an answer takes two crossings between nodes with a node down, where the second round adds two more.
It still takes two syncs in a row. It was not timed on real processes across zones. With five replicas, two are no quorum, and nothing changes: inferring there anyway makes false forks in 6 seeds of 10.

An independent check found no hole by reading, nor in 900 new put-back seeds, 100 one-round seeds and 300 of ordinary faults.

## What it gains

`bench steady --tls --scale 0.05 --rate 80000`, 15 s, three alternate runs on a quiet 32-core machine, books balanced:

| | p50 ms | p99 ms | µs a settle |
|---|---|---|---|
| Before, at `23521fd5` | 7.9, 10.1, 9.7 | 14.6, 22.7, 19.5 | 203 to 210 |
| After, at `4c11d603` | 5.9, 5.5, 6.3 | 11.5, 10.4, 12.7 | 207 to 211 |

The host kept the cores waiting longer in the two worst runs of the old program, so the first pair is the fairest: a quarter off the median.
