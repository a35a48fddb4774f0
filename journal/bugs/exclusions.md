# What is not promised, and why it cannot be

Five things that [the promises](../../docs/promises.md#what-is-not-promised) or the results leave out. Three of the arguments have one form: two histories
leave the same state and bring the same messages, so any program does the same in both, and in one of them that breaks a promise.

## X1. After a reboot, the store waits for every node

A reboot erases the marker, which is all that tells a current disk from [an old copy](../start-up-rule.md). Let A have rebooted, B be up or rebooted, and C be silent.

1. Nothing was written after some moment, and C is dead.
2. After that moment A and C acknowledged a commit, while B was cut off. A came back on a copy of its disk from that moment, and C is only slow.

A and B cannot tell these apart, even if B has its marker and last led. If they serve in the first, they serve in the second, and lose an acknowledged commit to
one old disk. That breaks promises 1 and 2. With five replicas the same takes two old disks, which is still a minority. No timeout helps, since C may be slower.

A node D that seems to have no replicas is the same case. In the second history A and B agreed, without C, to replace A by D. B and D then acknowledged a commit, and A and B came back
on disks from before the move. Only one of the group's present disks is old, and only D knows. [Scripts](../../crates/store/src/simulation/revivals.rs) play this out.

So something that cannot go back with a disk must say which history it is: a counter in hardware, which we cannot assume, or the operator.
That is what `--accept-data-loss` is. In the first history it loses nothing. A node that has been removed is not awaited.

[A node whose folder cannot be read](new-failed-reads-set-data-aside.md) is C again. A volume that is away gives the same errors as one that is ruined, for as long as it is away. If C set its folder aside after any time and
joined empty, then in the second history one old disk and one passing outage would lose the commit. A failed checksum is different: it proves that the copy is gone, so waiting could bring nothing back.
So is a node that can still read where its logs end, and finds that the others have as much. It mends itself. If it has more, it may well be C, and waits: the others could
fetch those entries from it first, which has not been tried.

## X5. On PostgreSQL, a careless failover is the operator's to prevent

Workers are its clients. They choose no primary, and keep no copy of a commit on any disk. Compare:

1. A commit was acknowledged. A standby that lacked it was promoted, or the primary came back on an old disk, and the others were made to follow. The workers restarted.
2. That commit was never sent, and the same steps followed, which were then a sound failover.

Every server and worker ends in the same state. To refuse the first is to refuse the second, and so never to survive a crash of the primary. Nor would refusing keep promise 1,
since the tool has erased the last copy. A worker that lives through it could notice the loss, but not undo it. Only what chooses the primary can prevent it, and that is the built-in store's job there.

The old servers of a shard that was restored to others are such a disk. If their primary is started again while workers still name it, those
[are refused](50-restore-drill-freezes-live-keys.md#while-the-live-workers-are-down), unless the new servers have the same names.

**[Incarnations](02-worker-outlives-its-store.md) have narrowed this.** Running workers used to go on with leases and tenures that the database had forgotten, so *later* commits were lost too, and
money was spent twice. Now any change of primary makes each start afresh. The harm ends with what the database lost, which may include an id's outcome, or with several shards half of a workflow.

## X6. With an id window, an old id with a new time runs again

The window exists to bound what is kept. Ids are any strings, so a bounded state must be the same after two different sets of old ids. Take an id that is in just one of them, and send it
with a new time. In one history it is new and must run, and in the other it must not. So promise 4 with no limit needs storage with no limit, and that is the default. A Bloom filter would only
put this off, and refuse more and more new ids as it filled. For the same reason a forgotten outcome cannot be told.

What can be kept is kept: a retry has the same first-sent time, as the API requires, and is refused with `id_expired`. It never runs twice.

## X7. Scale that was never run

This is only stated. A few hundred workers took 12 s to over 20 s to recover from a deep overload. `hot-promo` on 40 workers gave bystanders a p99 of 1.3 s, and `storm-flood` was not run again.
Two billion keys at 400,000 a second [have since been run](../whole-target.md), and missed their goals. None of [the others](../runs-headlines.md) has been measured since the fixes here, and [38](38-one-record-group-stops-every-key.md) may or may not bear on the first.

## X8. `go-on-without` loses what only that node had

If no disk that is left has a write, no program can serve it. It can wait, which is what the store does by itself and keeps every promise, or go on without the write. Only an operator can choose the second.
If the other disks are intact there is no such write, since each is on a majority.
If a group that a spread added goes on from an old copy of a disk, those writes may have [keys of any age](new-child-goes-back-to-before-it-was-filled.md#what-is-left).

Half of a workflow is lost when its keys are in two groups, its journal entry has been trimmed, and one group goes back. The other cannot be put back to match without undoing acknowledged commits that
survived, and all that read them. Nor can the entry be kept until it is safe, since a group may go back by any amount. A [backup](../../docs/operations/backup.md) is the consistent state to go back to.

**Incarnations have narrowed this too.** The loss used to spread: lost leases were granted again while their holders ran on. Now every earlier tenure is sealed, redone and retired first, so
whatever the journals still have is put back, and all five promises hold for what follows.
