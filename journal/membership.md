# Changing the store's nodes while it serves

## The problem

A store's nodes were fixed at creation, so it could not grow, and a dead machine could
only be replaced at its own address. openraft changes membership soundly for disks that
keep their promises. But [the start-up rule](start-up-rule.md) exists for those that do
not, and it asked "every replica" from a fixed list. An old disk has an old list.

## What moves

| Way | Verdict |
|---|---|
| Keep Raft's members fixed, and move a *seat* as if its disk had been emptied | No new consensus. But a group is a copy short for the whole transfer, and a restored disk puts two nodes in one seat. |
| Raft's joint consensus, with a learner first | Chosen. A group never has fewer voters. |
| Also split record groups, and move slots between them | [Built later](moving-slots.md). |

Only the second was tried here. Three founders make ten groups, which can use six nodes well
and ten at most as leaders. A store that grows further needs more groups.

The operator's command keeps no state. It names the voters that it wants, and the leader
takes the one step that its log calls for. That is what makes it safe to interrupt.

## Who knows where a group is

Keeping that in the meta group would be circular, since the meta group moves too, and a
starting replica must find its peers when nothing serves. Instead each node keeps a *chart*
of committed seatings on its disk, and swaps it with the others each second. A client asks
for one only when it misses a leader. A chart can be behind, but it cannot be wrong.

## The gate

- **Whom to ask comes from the answers.** Each report has the last seating in that log. A
  seating is committed by a majority of the one before, so asking leads on to the latest.
- **Learners are asked too.** One may have been given a vote by an entry that only it still
  has, and be leading. But what only a learner has does not raise the floor, or no
  candidate could reach it.
- **A leader is confirmed by a quorum of its own seating**, both halves in mid-move. The
  second asking of votes, once needed only with five replicas, follows the same quorum.
- **A node with no replica opens one when it is asked for a report.** Otherwise a restart
  just after a learner was named, and before any chart showed it, would wait for ever.
- **The nodes that a group has left can look like the whole of it.** So before a replica
  trusts a floor with no leader behind it, it [asks every other node](#nodes-that-a-group-has-left).

A replica that has moved away [serves nobody](bugs/11-removed-nodes-form-a-second-store.md) until its node next starts, and is erased then.
Stopping one Raft among many would have been a second way to stop, and seldom run.

## Stopping

At SIGTERM a store node hands each group to its most advanced voter. A worker sheds every hot
key by the path that overload already uses, waits until no work has come for 50 ms, and then
recovers its own tenure. At first it also waited until it had no hot keys. But a key moves only
when another worker uses it, so the drains that we timed took the whole 1.5 s allowed. Without
that, one worker's five restarts took 0.3 to 0.9 s.

## How it is tested

The store's simulation gains three nodes and an operator who changes their mind, under all
the faults that it had. 1,000 seeds passed, and 80 more with a single replica. None ever
failed, so we planted bugs to see whether any could. Of the usual 16 seeds:

| Planted bug | Seeds that failed | Also caught by |
|---|---|---|
| Only the founders are asked | 11 | Three short tests |
| A report does not wake a replica | 2 | |
| Either majority will do in mid-move | 1 | Two short tests |
| Seatings that are not yet committed are ignored | 0 | Two short tests |
| Other nodes' charts are not asked for | 0 | A script, once it held the news back: at first gossip won the race |

On real processes, at 1,000 jobs a second, on a machine that was busy with other work:

```sh
leaseflow verify --seconds 150 --seed 1 --spare-stores 4 --faults reshape-store,rolling-restart,crash-in-move
```

| Fault | Times | Longest wait |
|---|---|---|
| Grow from 3 nodes to 6, kill a leader, and replace it | 4 | 0.30 to 0.65 s |
| Restart all 11 nodes in turn | 5 | 1.29 to 1.90 s |
| Kill from three to all seven store nodes in mid-move | 5 | 0.74 to 3.96 s |

Every promise was kept, over 111,486 commits. In the rolling restart that we looked into, no
single call took 0.4 s: the waits are those of jobs that were retried. An earlier run kept
every promise too, but fell to a quarter of its rate for its last 30 s, just as a whole test
suite started beside it. That did not recur. The groups were small: no large one has been moved.

Running all of `verify`'s faults on a store that had grown failed once, with no answers for
100 s, and the fault was at fault. `stale-beside-old` killed "half of the other nodes", now three
of seven and a majority of some groups, and then demanded service. It now picks among the
replicas of one group, which on three or five nodes are the same nodes as before. With the same
seed, all 28 faults then kept every promise.

## Nodes that a group has left

If most of a *past* seating lost their disks, and the rest had missed the move, they could
revive the group as it was. They asked the other nodes for charts, but passed over any that was
silent. We first wrote this down as damage to a majority. It is not: when one node of three is
replaced, just one of the lost disks need be in the *present* seating. Now, in
[one script each](../crates/store/src/simulation/revivals.rs):

| The old nodes come back with | What stops them |
|---|---|
| Empty disks | An empty disk knows that it is one. A majority of them used to go on from the last disk in silence, and now waits for an operator. |
| Old disks, and their markers | A replica's mark now outlives its erasure, and proves the loss. |
| Old disks, after a reboot | They wait for *every* node that their disks or their `--stores` name. Counting would not do, since a single newcomer may be the only one that knows. |

A client also shows its chart to the nodes whenever it looks for a leader.

The price is that a group with no leader and no markers waits for nodes that have no part in it.
So the chart lists the nodes that an operator has removed, and nobody waits for those.

Seven tests had relied on two empty disks going on in silence, and now give the operator's word.
They then hung twice in about forty runs, on a bug that `go-on-without` had always had. The term
that it skips to was given to node 0. If node 0 won an election and was then shown such a term, it
neither stepped down nor campaigned. The term now names nobody.

**What is left cannot be closed.** Take old nodes whose disks, markers, settings and clients all
date from before the newcomer, and cut them off. Each has exactly the state, and gets exactly the
messages, that it would in a store that never grew and has just rebooted, where it must serve.
Something that is not rolled back has to differ, and the cheapest such thing is `--stores`. A node
that was removed and then added again is the same case, since an old disk says not to wait for it.

## Limits

Giving up on a majority's data may lose a committed move, and the charts are then ahead of the
log. That has not been tested, and restoring a backup is the way out.
