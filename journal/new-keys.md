# Two quorum writes where one might do

**Nothing here is built.** This is the largest known cost in a settle's wait, and these are
the notes for whoever takes it on.

## The problem

Every settle has a new id and a new receipt. Each must be claimed before the workflow may
run, and a claim is a quorum write. So a settle waits for two in series, however well its
other keys are cached, and for three if one of them must be handed over.

`leaseflow bench transfer` shows the steps, one request at a time on an idle 32-core machine:
p50 was 1.10 ms with the key cached, 1.85 ms with a claim, and 2.78 ms with a handoff. Under
load each step grows. At 50,000 settles a second a store node's log thread was busy 93% of
the time, with 1,640 syncs a second of 0.57 ms each, and one append took about 2.1 ms.

## What was tried instead

Each is one five-second run at 30,000 a second on 32 cores with 4 workers, so only the large
differences mean anything. The usual settings gave a p50 of 7.6 to 9.0 ms, and a p99 of 17 to 22.

| Change | p50 ms | p99 ms |
|---|---|---|
| One append and one claim in flight, not two | 8.7 | 21 |
| Four of each | 7.2 | 18 |
| Small write-backs every 10 ms | 8.8 | 19 |
| One journal group and one record group | 15.6 | 36 |
| Every idle core kept spinning, in case waking was the cost | 19.2 | 41 |
| The store's files in memory, as a diagnosis only | 4.4 | 11.6 |

So no setting helps, and the disk is about half of it. The chain has to get shorter.

## Designs

**Leases on ranges of unborn keys.** Ids are random and global, so an id's range belongs to a
random worker, and its receipt's to another. That trades a claim for two handoffs.

**Claim and commit at once.** Run as if the new keys were absent, and send the append beside
the claims. But the next batch runs on this one's results, so a duplicate id would undo a
chain of workflows, and recovery would have to ask the record shards which appends count.

**Answer a claim before it is durable, behind a barrier.** A record group's leader replies from
memory, and logs the claim afterwards. A new leader serves no claim until every unretired
tenure has restated its unconfirmed claims, or has been recovered. This is the one to build.
Two things stopped us:

- A dead worker's journal may hold the only trace of a key whose claim was lost, so its recovery
  must be able to *create* a record. But "a fact never applies where there is no record" is
  what keeps a deleted key, or a forgotten id, from coming back. The two can be told apart if a
  new record's token names the proposal that made it, and if nothing is removed while the
  barrier is up. That needs the model first.
- A store failover would then wait for the slowest worker, and for a whole lease if one is
  paused. Today it takes half a second, whatever the workers are doing.

It would also be an optional part of the store contract, since PostgreSQL cannot do it.

A smaller step is safe as things are. A claim that finds another holder yields only a lead,
which need not be linearizable. The leader could send those at once, and take one of the three
writes out of the handoffs that set the p99.
