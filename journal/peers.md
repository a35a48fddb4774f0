# Writing the job for PostgreSQL and Redis

## The problem

A comparison is worth only as much as the loser's version of the job. It must have the same
traffic, ids, receipts and checks, and be what a competent operator would write.

The choices below were reasoned, not raced: the machine had a load average near 90 throughout.
[docs/benchmarks.md](../docs/benchmarks.md) says how to run the comparison.

## PostgreSQL

With quorum commit a row stays locked until a standby has synced, so hot rows set the ceiling.

- **Fees are split at both isolation levels.** An earlier prototype split them only under read
  committed, and managed about 3,000 rides a second at p99 ≤ 10 ms under serializable, against
  about 26,000. Part of that gap is the hot row and not the isolation. A row for each session
  never collides, where a fixed 64 sometimes do.
- **The promo is locked last.** The discount is needed first, so it is predicted from a plain
  read, and the last update checks it. That fails only as a budget runs out, and is retried.
- **The id is not looked up first.** Under serializable that read locks an index page which
  other rides insert into. A repeat instead fails on the primary key, and 1% of rides pay for it.
- **No exception block**, since each is a subtransaction. A short ride gives back what it charged.
- **Not tried:** many rides in one transaction, and splitting the global promo's budget. Both
  would help on a hot key. The second is a change of job, like Leaseflow's counters.

## Redis

`WAIT` blocks its connection, so one for each ride would cap the rate at the connections over
the sync time. Rides are pipelined, with one `WAIT` after each pipeline. The client library
leaves Nagle's algorithm on by default, which could have cost Redis its tail, so it is turned off.

## That the harness is sound

- With both Redis replicas stopped for 13 s, 890 of 4,151 rides went unanswered, so answers do
  wait for a replica. The books balanced after those ids were cancelled.
- With PostgreSQL held to one connection, 6,057 of 17,795 rides were given up and cancelled, and
  the books balanced.
- During a serializable run, both standbys showed as `quorum`, and predicate locks were held.

These three were checked by hand. `make test` runs all four systems for two seconds each.
