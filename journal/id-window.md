# Forgetting ids, with no trust in clocks

## The problem

An id takes about 80 bytes on each replica, as measured below. At 400,000 a second that would be nearly 3 TB a day. But an id that is forgotten and then retried runs twice, and clocks are wrong.

## The argument

The client says when it first sent the id, the same on each retry. The id is *dated* no earlier than that. A *horizon* only rises. Ids dated before it may be forgotten, and a request first sent before it does not run. Both tests compare the client's own number with the horizon, so neither cares what time it is. Clocks only decide how fast the horizon moves.

## Where to check

The plan was for the store to check the time when the id is claimed. That fails for an id that is cached or handed over while it has no outcome: the next request for it makes no claim, so the horizon would have to travel in the record. It would also change the claim, in both stores.

Instead the worker checks, as it finds the id undecided, against the horizon in its view (rule 14). The roster lets shards forget only up to a horizon that every member has seen, which it knows from the revision in each renewal. A member that was given up on counts until it is retired. So a paused worker holds forgetting back for two seconds, and claims are unchanged.

## How to remove

| Option | Verdict |
|---|---|
| Delete through the log, a page at a time | Simple, but every replica reads each id several times and writes a tombstone, in front of claims. PostgreSQL does this. |
| A compaction filter alone | Replicas would differ in what a claim finds, and nobody would raise the floor under tokens. |
| **Read old ids as absent, and let a filter drop them** | Chosen. One small request changes the answer on every replica at the same entry. |

Only the last was built for our own store. Three things make it safe:

- A shard notes the highest token of any idle id, and raises its floor to that when it forgets. So an id that is made again starts higher, and a late fact does not apply to it.
- The filter gets a horizon only once the state that has it is flushed. Otherwise a replica could replay older entries against rows that are gone.
- An id that is held or shared is never forgotten, [unless by tenures that are retired](bugs/new-ids-of-the-dead-are-kept.md).

## Clocks

- The horizon moves at most 9/8 as fast as the roster's own clock, which cannot leap. A wall clock that is a year ahead takes eight windows to use the window up.
- Only an operator makes it leap, and then the command's clock gives the time and a worker's checks it.
- A time in the future keeps its id longer. Over a day ahead is refused, which catches microseconds sent by mistake.
- Cancelling needs the time too. Without it, a forgotten id that had committed would be reported as cancelled.

## Numbers

Three replicas, 1,144,040 keys and 303,954 ids, idle, on a busy machine. After `leaseflow id-window 2s`:

| Seconds | Each replica's sorted runs, MB |
|---|---|
| 0 | 74.0, 74.0, 74.0 |
| 2 | 65.3, 68.6, 64.3 |
| 4 | 49.7, 49.8, 49.7 |

A backup then had all the keys, and 156 ids. We take those to be ones that workers still held, but did not check. What the compaction after each half window does to p99 under load has not been measured: `leaseflow bench steady --id-window 60` would show it.

A quarter of simulated seeds end with a window of at most two seconds, under faults and clock jumps. In 5,000 seeds, 122,197 claims found an id forgotten, 415,280 requests were refused as expired, and no id was decided twice.
