# Writing the job for PostgreSQL and Redis

## The problem

A comparison is worth only as much as the loser's version of the job. It must have the same
traffic, ids, receipts and checks, and be what a competent operator would write.

The first choices were reasoned, and left PostgreSQL at 5,424 a second, where an earlier
prototype had made 26,000. So they were then [raced](#what-held-the-peers-back).
[docs/benchmarks.md](../docs/reference/benchmarks.md) says how to run the comparison.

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

## What held the peers back

On an idle 32-core machine, at scale 0.2 (Redis at 0.02). Each figure is **one run of 2 or 3 s**,
and like runs differed by a fifth or more, so only large differences count. Waits are p50 / p99 in ms.

**New log files.** A new server fills each 16 MB file with zeros while every commit waits. One
that has run for an hour reuses old files, so a short benchmark was unfair to it.

| Read committed, at 8,000 a second | |
|---|---|
| As it was | 303 / 447 |
| Files of 1 MB | 4.2 / 83 |
| `wal_init_zero = off` | 3.8 / 7.7 |
| Spare files made beforehand | 3.0 / 5.8 |

The last two are now both used. At 13,000 a second they gave 561 / 848, and 3.5 / 11.9 with
`open_datasync`, and 3.2 / 8.9 with `commit_delay = 200` and compressed page images, which were
kept. Neither 48 nor 176 connections beat 96, and 24 were too few for serializable.

**The busiest city's first promo.** Its row stays locked through a quorum commit, which takes about
3 ms under load: two syncs in series, on a disk that three servers share. It has 2.4% of rides at
this scale, and 7% at the scale of our first comparison. Past the limit, the commonest wait was for a row lock.

No setting lifts that limit, but the barrier that [our own store](postgresql-store.md) uses does.
It would be unfair to keep it for ourselves, so it is a system of its own, `postgres-pipelined`.
Its limit is CPU and the log's insertion locks.

**Redis** is bound by one thread, where the script took 28 µs in a flat profile. We cut its
calls to two, without racing that, and doubled the senders. At 16,000 a second, 2 connections for each
sender gave 5.4 / 11.6 and 8 gave 4.3 / 8.1. Its tail follows the disk: at 12,000, p99 was 5 ms one
time and 11 another. It is no faster at 10 ms than we first measured.

| Rides a second | At p99 ≤ 10 ms, by search | Highest kept up with (p99) | A fifth on one promo: at 10 ms | Highest (p99) |
|---|---|---|---|---|
| Serializable | 9,712 | 11,300 (13 and 229) | 2,000 | 2,000 (9) |
| Read committed | 12,438 | 15,300 (10 to 20) | 2,500 | 3,000 (243) |
| Pipelined | 14,301 | 32,000 (35 and 72) | 12,000 and 16,000 | 24,000 (46 and 65) |
| Redis | 11,541 | 24,000 (32 and 55) | not run | not run |

We did not get the prototype's figures. It had a simpler ride, and a closed loop, which hides queues.

## The search

One spoiled probe used to become a ceiling that no later probe could pass. Now the miss that
bounds the answer is tried again, which usually costs one probe. That flatters the probes, so runs
of full length step down from their rate until one holds, and then narrow the gap.

## That the harness is sound

- With both Redis replicas stopped for 13 s, 890 of 4,151 rides went unanswered, so answers do
  wait for a replica. The books balanced after those ids were cancelled.
- With PostgreSQL held to one connection, 6,057 of 17,795 rides were given up and cancelled, and
  the books balanced.
- During a serializable run, both standbys showed as `quorum`, and predicate locks were held.

These three were checked by hand. `make test` runs all five systems for two seconds each.

## A forward that is lost in a broken link

A request with no id cannot be sent twice, so one whose forward was lost used to wait out its whole timeout. It is now answered `unknown` as soon
as the link is known to be broken, which is when a ping is answered only through a third worker. One that has an id is sent again then. A forward
that took the detour is given a second, since its answer may yet have taken the broken link. Mere silence is not enough: a worker that is only paused would still run it.
