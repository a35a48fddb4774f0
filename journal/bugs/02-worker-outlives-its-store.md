# 02. A running worker was never told that the store had gone back

## How it showed

After `go-on-without --accept-data-loss`, or after the store was created again under its old id for a restore, with a worker still running:

- Two workers had one tenure and one journal, and each took the other's appends for its own. An account was spent twice.
- A record group that had lost leases granted them again. Two workers held one key, and new commits were lost.
- A journal ended before what its worker knew to be durable, so the worker sent its appends again for ever.

## Cause

Every rule assumed that the store keeps what it has acknowledged, and nothing said when it had not. The cluster's id stayed the same. The
store gave out tenures and leases again, and what it had left did not fit together: journals of tenures that the membership service had never
begun, with after-images above whatever their records would now grant, and records held by tenures that nobody would retire.

## Fix

[Rules 15 and 16](../../docs/internals/store.md#a-store-that-goes-back).

- **An incarnation** names one unbroken history. Ours is in the placement map. It is drawn at a founder's first start, and before a group goes on
  without a node, or from a majority of disks that no marker vouches for, which may all be old copies. Every node that is not given up on has it
  on disk first, so an interruption does no harm. On PostgreSQL it is a digest of each shard's server start, database, table and row ids.
- **A worker names its incarnation on every connection**, to the store and to its peers, and is turned away or hung up on by any other. So nothing
  that it sends is applied, however long it was paused. It then starts afresh in its process: a new client, engine, view, code and keyring.
  It finds the store at any address that it had heard of, and tells nodes that differ what the others know.
  Comparing numbers in replies was not needed, and would have had to tell a late reply from a loss.
- **A succession** comes before any new tenure. It numbers tenures 10,000 above the last that any shard knows of, seals every journal up to there,
  writes back what they have, and retires them all. It also moves snapshot epochs on, keeps the id window's horizon above the ids that records have
  forgotten, and mends a handover that a parent or a child has forgotten.

What the store lost stays lost. If the meta group goes back, so does its logical clock, and events that were leased come back that much later.
A child that goes back to before it was filled comes back without those keys, and the worker logs an error.

A store that is brought back from snapshots of *running* machines, with their memory, is still not noticed, and the runbook forbids it.
A crash of one PostgreSQL backend is no new incarnation, and need not be. Each call's barrier has its log written out even under
`--accept-weaker-durability`, and nothing was lost in such crashes with `fsync` and `synchronous_commit` off.

## Test

- `crates/cli/tests/end_to_end/going_back.rs`: a store created again, and a database restored in place, beneath a frozen holder. With the old
  program, a deploy never reached the old workers, and a request never got an outcome.
- `crates/worker/tests/worker/going_back.rs`: the meta shard, the journals and the records go back, alone and together, and a succession is
  interrupted. With no recovery in the succession, writes that the journals had were lost.
- `crates/store/src/simulation/going_back.rs`: an interrupted `go-on-without`, with a worker that is cut off or not; a store created again; all disks
  old; forgotten handovers. With no incarnation drawn the worker was never told, and with no mending a write or a spread never ended.
- The contract has the three new requests, and `verify` has the fault `go-on-without`.

## What a review found

Three faults on PostgreSQL, each with a test in `crates/postgres/tests/postgres` that failed before:

- **A connection that outlasted a restore ran one more statement**, since it was checked only afterwards. A worker that woke with a trim to send deleted
  entries that the restored records lacked. Every transaction that writes now checks first, under a lock that a restore must wait for.
- **A commit was acknowledged, and half lost, any time after one of two shards was restored** beneath idle workers. Its journal was on the other shard, and
  a write-back makes no record, so keys first claimed since the backup were dropped. A succession now makes those whose tokens are above the floor, which
  cannot have been removed. It removes none meanwhile, so the floor stands still; keys that it deletes keep an empty row until they are next used.
- **Nothing made such workers look at that shard.** Each now calls every shard once a second.

And one in our own store. **Disks that went back one after the other drew no incarnation**, if the first had found its floor but not reached it:
it no longer counted as in doubt, and then lowered that floor. It now counts until it has caught up.
`a_store_whose_disks_go_back_one_after_the_other_is_a_new_incarnation` failed before, with a worker that was never told.

Reboots that lose nothing were tried on real processes, with TLS, a node dead throughout, a spread under way, carried entries, and further reboots
during a succession. No commit, id, event or timer was lost or doubled, every export failed or was right, and 36 fresh starts leaked nothing.

## One shard of several

A restore of some PostgreSQL shards took effect only when a worker next called one of them. What users need is **one clean cut**: once anybody has
been told the state after the restore, nobody is told the lost state again. That held for whatever waits for an append, since a succession seals
every journal first. It did not hold for the rest, and the cut could be undone. Three more changes:

- **A look before each append.** The worker asks every other shard for its life, after the workflows ran and before their entry is sent, so nothing
  is committed on a lost value either. Lookups of leases and deployments do the same, and listings and exports ask every shard anyway.
  A look needs no commit. A shard that turns a new connection away, or has its tables locked or missing, is passed over, and the append goes on.
- **A succession ends the old incarnation at every shard, for every call.** A shard that was not restored used to go on serving a worker that had not
  heard: it could read there, and begin a tenure among the new ones. Each call now also fails if another incarnation has sealed its shard since the worker joined.
- **A shard that was replaced by a copy stays replaced.** When one was restored to other servers and the old ones ran on, workers that named those saw no
  change. They made a succession of their own, and served the lost state again. A shard that has missed a succession which another shard has finished,
  and is still in the life in which it was last sealed, is now refused. For that, a new store's first succession seals too.
  At first this compared incarnations, and so the next failover of any *other* shard let the old workers take the cluster back after all.
  `a_shard_that_was_replaced_is_not_served_again_when_another_fails_over` shows that.

**That check also stopped the cluster when a shard was restored to a later succession than the others had seen**, from a later backup or a drill's copy. Each shard now
[remembers the lives that it was used with](50-restore-drill-freezes-live-keys.md#while-the-live-workers-are-down), and where it was. Its succession counts against another shard only if it came after the two
were used together, and in the place where it is now. Workers that were left with a replaced shard are also refused by its address, whatever has been restarted.
`a_shard_is_served_when_another_is_restored_to_a_later_succession` failed before, and `a_shard_is_served_when_another_is_restored_from_a_copy_that_a_drill_has_used` is its sibling.

**A seal could come late.** A worker was paused in a succession, the first shard was restored and forgot its number, and the next succession picked none higher.
The worker then woke, and sealed another shard in its own incarnation's name. That refused every write-back until a primary restarted. Now a succession takes each shard
when it first asks for its last tenure, and only from the incarnation that its worker found there on joining. So a seal is either counted in the answer, or refused.
Both tests in `crates/postgres/tests/postgres/late_seals.rs` failed before. It costs one more update in each shard for each succession.

The other tests are in `crates/postgres/tests/postgres/one_shard.rs`, where four failed before, and
`nobody_is_told_what_a_shard_has_lost_once_anybody_is_told_what_it_has_left`, in which the old worker listed the lost value after the new one had replaced it.
On real processes under load, six restores of one shard, from dumps and from old disks, were followed by 125 reads of a lost value, and twelve are now followed by none.

Failovers and restarts were also tried on real servers, in quick succession and during a fresh start, beneath backups, exports, imports, restores, `each`, deploys,
events, timers and the three SDKs. Every command failed or was right, [but for one](new-unjoined-worker-is-believed.md), and 300 fresh starts leaked nothing.

## What is left

A worker that cannot reach a shard, is turned away by it, as at a limit on connections, or has had no answer from it for a second, goes on without a look. If the shard is restored meanwhile, the worker
may give a value that was lost. `a_worker_that_is_cut_off_from_a_shard_answers_nothing_once_that_is_restored` is expected to fail.

**It cannot pass along with `a_shard_that_is_silent_stops_no_append`.** The two workers receive the same bytes, so they do the same. One that answered in neither
would let any shard stop every key, which is [bug 38](38-one-record-group-stops-every-key.md): promise 5 lets only workflows that need unreachable keys wait.
Stopping only that shard's keys would not do, since it also has journals, whose writes are to any key, and the first has the deployments, on which every workflow rests.

Both were built as prototypes, and run on real processes with two shards. Neither was kept.

- **No append while a shard is passed over.** The lost value was no longer given, and that test passed. `a_shard_that_is_silent_stops_no_append` failed, and with one shard
  out of reach, all four requests for a key of the other shard failed too.
- **No answer from a workflow that used a key of such a shard.** That key's lost value was no longer given, and the other shard's keys were served. But with the first shard
  restored, the worker still committed with a deployment that the restore had lost, so the issue and its test would stay. It also made a new outage, with no restore at all:
  when only a hot key's holder was cut off, 217 of 217 requests for that key failed at another worker, where none of 251 had. Shedding the key should mend that, and was not built.

**No client can tell this from a restore that came a little later.** Let the restore end at *r*, and let *s* be when a succession has first sealed every shard.

1. Nobody is given the restored state before *s*. No old worker believes a reply from that shard after *r*, and a new one answers only after its succession.
2. No request that is sent after *s* is given the lost state. Its answer needs a reply from some shard, and each is now another life, or sealed by another incarnation.
3. Between *r* and *s*, old workers change nothing in the restored shard, and all their calls to it fail.

So had the shard only been out of reach from *r*, and been restored just before it was sealed, every client would have had the same answers, and every shard
the same contents. Only the operator knows better, or one who reads the shard with SQL, or one whose access token the restore took or brought back, since tokens
are checked before a succession ends. Step 2 needs the worker to reach some server that the new incarnation uses. One that reaches none is a cluster of its own, as in [bug 50](50-restore-drill-freezes-live-keys.md),
which is why a shard's old servers must be stopped before it is restored to others.

Every value that is given meanwhile is the last that was committed, so the history up to *s* keeps all five promises. It is the restore that takes commits back.

A time limit on such answers would not end it either: a restore waits for no worker, so the limit would have to be zero. Only *r* is out of place, and no reply shows *r*.

**Shedding would not save the second prototype.** It mends that prototype's outage, and not its gap. Take any rule for a worker whose first shard is silent, and a workflow whose keys are all on the second.

1. If the first shard is only down, the workflow must run: it needs no unreachable key (promise 5), and a shard that is down stops only the work that needs it.
2. If the first shard was restored to before the last deploy, it must not: its code is one that the restore has lost.

The worker has received the same bytes in both. Shedding moves keys to a worker that reaches the shard, and in the first case there is none. So every rule breaks one of the two, whatever it does with keys.
For the other shards a rule could narrow the gap, by stopping their cached keys and every value that only their journals have. That would turn each outage of a shard into one of its hot keys, to remove
answers that, by the three steps above, no client can tell from right ones.

**What does end it is to tell the other shards first**, which only whoever restores can do. Writing a shard's `leaseflow.shard` row again begins a new life there. Every answer needs a reply from some shard, and once this one
is down and the rest are in new lives, none answers an old worker. The docs give the statement, and `a_worker_that_is_cut_off_from_a_shard_answers_nothing_once_the_others_are_told_of_a_restore` runs it.

## Cost

- Workers start afresh, with empty caches and metrics, after any reboot of most of a group's nodes, and after **every restart or failover of a
  PostgreSQL primary**, though nothing was lost. Requests in progress are answered `unknown`, and batched connections are closed.
- After that, nothing is served until every group or shard answers. Added record groups are checked one at a time, which took 4 s for 32 on a crowded machine.
- Each call to PostgreSQL has one more small query, in the same round trip, and one that writes has two. An idle worker calls each shard once a second.
- With several shards, a worker has one more connection to each, and each append first waits for a small query at all the others. On two shards and a crowded machine,
  a lone commit took 4.9 ms in place of 4.5. The highest rate was not measured. While a shard turned connections away, commits at the others took 90 ms in place of 10. When one froze, they stalled once, for a second.
  One that is slow, but answers within a second, slows every commit by up to two of its round trips: with 450 ms, commits at the other took 900 ms in place of 4.
- Tenure numbers jump by 10,000 each time, which allows about 400,000 incarnations. A member's `verdict` may be `Superseded`.
- The store's greeting, placement map and state, and PostgreSQL's schema, have changed.
