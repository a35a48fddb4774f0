# A clean reboot beside a dead node

## The problem

With one node of three dead, a clean reboot of a second stopped the store until somebody typed `--accept-data-loss`, though both disks were whole.
The reboot took its [marker](start-up-rule.md), and the one running peer was no quorum to catch up with.

## What was built

A replica that is stopping asks its peers for room. If those that answer are a quorum only with it, it closes its log, and [deposits](../crates/store/src/rollback/deposits/mod.rs) its vote and position in their markers.
They vouch once for a disk that has all of that. No commit does anything new but test one flag.

"Once" is the hard part, since a deposit that outlives the next promise vouches for an old copy. [The model](../tools/model/src/deposits/mod.rs) holds with three replicas and with five, and breaks without any one of nine rules. Four are easy to miss:

| Without | An old copy votes, because |
|---|---|
| Room being made first | The deposit was still in the network when its node started again and asked. |
| Reclaiming at *every* start | The node started by its marker, or from a leader, and left the deposit where it was. |
| The marker naming the holders | The dead node came back while the holder was cut off, and those two went on. |
| A holder checking the membership | The group moved, and admitted the node with no word from any holder. |

## Options

| Option | Why not |
|---|---|
| A note on the disk that it stopped cleanly | A copy of the disk has it too, and a stopped node is just when copies are made. |
| The peers' numbers of its boots | A peer that was cut off has missed a boot, and cannot tell. |
| A deposit at every clean stop, so that a death *during* the reboot is covered | If either peer may vouch alone, every later start must hear both, and one dead node stops every restart. |
| A deposit whenever a peer is silent | After the whole store was stopped in turn, the last to stop would have to start. So a peer that said farewell within 10 s does not count as dead. |

## What it costs

A node that left a deposit needs a holder at its next start, even with its marker. So if the holder dies just then and the dead node returns, those two now wait, where they would have served.
That cannot be had too: to the holder, it looks just like the case in which it must vouch.

Here is why no other rule can give both, without trusting a clock. C is down, and B stops cleanly beside A. In one history B reboots, hears only A, and must vote.
In another A is cut off, and B starts on its marker and takes a write with C. Then C falls silent, and B is put back to the copy from its stop, reboots, and hears only A. It must not vote.
A's memory and B's disk are the same in both. So either B waits for A on its marker, or it waits for C after a reboot, or an old disk loses a write. The model finds that loss without `MarkerNamesHolders`.
Depositing only when the machine is shutting down would move the wait to whoever stops a node first and reboots it later.

## What an independent check found

| Tried | Showed | Now |
|---|---|---|
| Clean reboots of real nodes while a dead one was being replaced | The group that was moving stayed down for good. Any step of a move, just before or after the stop, voided its deposit. | A step counts only if it could make a quorum with no holder and no depositor. Replacing the dead node cannot. |
| The dead node returns, the holder dies later, and the depositor starts on its marker | It waited, however long ago the other had returned. | The holder *releases* the deposit and tells the node that returned. A nonce keeps that word from counting for a later deposit. |
| The holder dies *before* the dead node returns | It still waits, and that is a known issue. | A deposit that lapses would end the wait, but a holder whose clock stood still would then vouch for an old disk. A refused connection proves no death, since a firewall refuses too. |

## Notes in the marker

A deposit was once lost if its holder restarted, or if its node crashed between reclaiming it and voting. Now [what a boot knows](../crates/store/src/rollback/notes.rs) is in its marker,
and a rebooted node writes its own marker before it reclaims. [The bug's entry](bugs/r2-47-deposit-is-lost-in-a-restart.md) has the rules.

| Where else | Why not |
|---|---|
| The holder's disk | An old copy of it would vouch a second time. |
| The marker, with no boot named | A holder that runs on another machine, and returns, would find a deposit that has been used. |

## What is left

A holder whose machine reboots has lost the deposit, and its own marker with it. The store then waits for every node.
A holder that was given up on with `go-on-without`, and kept running with no word from anybody, still has the deposit. That is the second history above, so no rule can tell. It releases the deposit once it hears the third node.
