# PostgreSQL as the store

Many teams will not put money in a new store. The contract never spans shards, so it can sit
on one database or several. Three things that one Raft state machine gives for free had to
be earned: replies that are durable, locks that no worker can hold, and one order of events.

## No answer rests on an unreplicated commit

PostgreSQL commits locally, and then waits for standbys. If that wait is cancelled, or the
server restarts, the commit is visible anyway. A repeated append would then find its entry
and acknowledge it. A read on a deposed primary would succeed for ever.

| Option | Why not |
|---|---|
| Let each write's own commit wait | Covers no read, and no repeat that writes nothing. Row locks are held through the wait. |
| Take a transaction id in every call | A commit that has logged nothing else does not wait. It is the planted bug `postgres-unlogged-barrier`. |
| Update a row in every call | A lock, and a dead row, for each read |
| Compare `pg_stat_replication` with the commit's position | Needs `pg_monitor`, and SQL cannot ask where its own commit ended |
| **Commit without waiting, then send a barrier** | Chosen |

The barrier is a second commit, of an empty logical message, pipelined behind every
statement. The log is replicated in order, so it covers all that the statement wrote or saw.
It is in one function, `Session::call`, so no request can forget it. A wait can still end
unmet in three ways. A cancellation gives a warning, and any warning fails the call. A
termination closes the connection. A reload that empties `synchronous_standby_names` gives
no sign at all, so a third statement reads the settings afterwards.

Asking each host whether it is writable, as multi-host URLs usually do, would stop at a
deposed primary. So every host is tried at once, and the first to pass a barrier is used.

## No lock waits on a worker

One statement in autocommit is not enough. The server sends the rows *before* it commits, so
a paused worker with a large reply holds its locks, and so does one whose last message was
cut off. Each call is therefore a procedure that commits inside itself, and replies after.

That rules out running the roster's state machine in the worker under a row lock. Swapping
the whole state if unchanged would have 300 workers racing 1,500 times a second, and writing
the roster again in SQL would give it two definitions. Instead the database keeps a log of
meta requests, which each worker replays through the same `Meta`, with a checkpoint every
1,024. The cost is that every worker reads every renewal, which is untested beyond eight
workers, and that workers must agree on `Meta`'s rules, which the schema's version stands for.

## Concurrent claims

Rows are locked in key order, so batches cannot deadlock. The one real race is a claim that
reads the token floor, waits for a removal of the same key, and then inserts below the
removed token. A lock shared by all claims would have stalled them at each removal. Instead a
claim reads the floor again once it holds its rows, and lifts their tokens if it has risen.

## What went wrong

- A scan's page was first cut by a window that excluded the current row, which PostgreSQL
  sums afresh for every row. A 13 s benchmark with its audit took about 107 s, and then 24 s.
- Write-back fell 3 s behind at 15,000 rides a second: a worker sends one call of 256 keys
  at a time to each shard, and there was one shard. A setting for larger calls was written,
  and removed when the engine learned to grow its calls with the backlog.
- Workers that raced to create the tables each left the whole schema in the server's log, as
  a failed statement. They now take turns under an advisory lock.

## Measurements

`bench steady --workers 4 --rate 30000 --seconds 10 --warm-up 3 --scale 0.01`, on PostgreSQL
15.18, with all servers on one disk. **The 32-core machine was overloaded by other work**, so
the waits say little about either store, and CPU varied twofold between like runs. Every run
is listed, and the books balanced in each. The stored procedure was not run beside them.

| Store | Load average | Rides/s | p99 ms | Store's CPU, µs a ride |
|---|---|---|---|---|
| PostgreSQL, one shard | 130-141 | 29,863 | 1,425 | 112 |
| | 35-39 | 30,052 | 199 | 214 |
| | 85-88 | 29,028 | 1,958 | 136 |
| PostgreSQL, two shards | 111-130 | 26,763 | 1,360 | 162 |
| | 39-49 | 29,897 | 508 | 208 |
| Built in | 102-111 | 30,291 | 618 | 178 |

With `--global-promo 0.2`, at load averages of 49 to 88, neither store kept up, and many rides
went unanswered: 13,862 and 8,453 a second on one shard, and 11,892 on the built-in store.

In a profile at 15,000 rides a second, claims took 7.5 s of statements' time, write-backs
5.2 s and inserting entries 0.7 s. The barrier and the settings took 0.2 s, not counting the
wait. With a fill factor of 50, 98% of records' updates left the index alone. Each standby's
replay, which is one process, took 39% of a core, and is likely to be one shard's first limit.

`verify --postgres 2` kept every promise across 29 faults in 200 s. A deposed primary that
lives on costs the most, about 6 s, because calls to it end only when the worker gives up, after 4 s.

## Making it faster

From here on the 32-core machine was idle, with 4 workers, but runs lasted only 2 s. Waits are p99, in ms.

The largest cause of the tail was not ours: the servers were [filling new log files](peers.md#what-held-the-peers-back).
With spare files, and write-backs shared as below, single runs at 10,000, 20,000 and 40,000 a second went
from 65, 87 and 82 to 21, 29 and 34. Then, alternately, on one shard at scale 0.01:

| | 10,000 a second | 30,000 | 70,000 |
|---|---|---|---|
| One connection for appends | 19.7, 17.5, 20.2 | 43.0, 26.1, 28.5 | 1,860, 63, 69 |
| Two, whose waits for standbys overlap | 15.0, 13.6, 14.5 | 29.1, 27.1, 28.9 | 565, 61, 1,204 |
| And write-backs shared among four | 16.5, 13.3, 13.4 | 25.7, 20.5, 19.8 | 1,614, 61, 66 |
| And `commit_delay`, and compressed page images | 16.1, 14.6, 13.2 | 21.9, 24.6, 21.1 | 1,090, 168, 56 |

A barrier blocks its connection, so appends cannot be pipelined on one. With two, the second
starts when the first's rows come back, which keeps their order. Each still has its own barrier.

More connections would have made a failover slower, since each found the deposed primary by its
own timeout. Now one failure ends all of a lane's connections.

Single runs showed no gain from four connections for claims with smaller slices, `open_datasync`,
or a lazier log writer. Log files of 1 MB were much worse. A fill factor of 70 looked a little
better, once, and was not taken.

A ride makes about 2.5 rows to claim and 6 to write back, and the primary's profile is flat: the
index, the buffer table, and pruning. The wait is two or three quorum commits in series.

**Against the stored function**, on the same servers at scale 0.2, in single runs:

| | One shard | Two shards | Serializable | Read committed | Pipelined |
|---|---|---|---|---|---|
| At p99 ≤ 10 ms | 2,000, barely | 2,000 | 9,712 | 12,438 | 14,301 |
| Highest kept up with (p99) | 50,000 (57) | 65,000 (117) | 11,300 (13) | 15,300 (10) | 32,000 (35) |
| The same, with a fifth on one promo | 20,000 (37) | 30,000 (75) | 2,000 (9) | 3,000 (243) | 24,000 (46) |

The one-shard run was cut short after 50,000. **The goal of ten times the serializable function is
not met:** it is 4.4 and 5.8 times at the peak, and a fifth of it at 10 ms. With the hot promo it is
7 and 10 times the ordinary function, but only level with the pipelined one. Both shards shared
one disk. We did not measure whether a standby's replay keeps up at these rates.

## Forecasts

*Since removed, with their accounts, closing and `is_fact`; `eb77ac0` has them. They lowered the median at light load,
and never showed a gain in p99 or throughput. Once our own store had no use for them, that did not pay for a sub-protocol.*

A claim's rows come back once the primary has committed it, and a quorum write before its barrier. They are
an exact [forecast](new-keys.md), for nothing. A plain read ahead of the claim would have looked every key up
twice, and been wrong in every race, each of which ends a tenure. The work was in the audit, and in two traps.

- **The account.** Each call leaves one row that lists what it gave, and deletes those that it vouches for. A row
  for each key would have doubled a claim's cost. The record cannot serve: once a key has moved on, it does not say who had it.
- **Closing** takes an advisory lock that the tenure's claims share. A row lock would have made them run in turn.
- **Trap: leads.** A worker passes on what a forecast says of other holders, as facts. From a deposed primary that could
  be a claim which never happened, with a token above the true holder's. So a record notes whether a write-back made it.
- **Trap: retirement.** A stamp must name one state, on the old primary and the new. So a tenure is closed, and that
  is replicated, before it is retired. No forecast then builds on another tenure's lost claim.

From here on, runs are on an 8-core virtual machine whose host was busy: like runs differed by half, and with
a few seconds of steal by more. These are on one shard at scale 0.005, with 2 workers, for 6 s, alternately,
with no steal. *After* also has four connections for claims, and compressed journals.

| Rides a second | p50 before | p50 after | p99 before | p99 after | Store's µs before | After |
|--:|---|---|---|---|---|---|
| 3,000 | 4.80, 5.31, 3.87 | 3.77, 3.71, 3.39 | 10.3, 11.5, 7.78 | 10.2, 8.77, 8.06 | 911-952 | 963-978 |
| 20,000 | 20.4, 14.5, 14.2 | 17.8, 13.3, 15.1 | 42.0, 39.4, 39.2 | 52.2, 27.9, 32.0 | 199-207 | 200-212 |

So at light load the median fell by 12 to 30%. **No gain in p99 or in throughput is shown.** In an earlier
three rounds at 5,000, with up to 9 s of steal, the median was worse in two: 8.32, 10.1 and 4.77, against 6.11, 9.09 and 8.38.

## Where the rest goes

One session that replayed a ride's claims and write-backs, beside one or two like it, took 25 to 30 µs a ride to
claim, 38 to 43 to write back, and 21 to 24 on each standby. That is 110 to 120 µs before any journal or commit,
in index descents, pruning and misses of the processor's cache. A ride changes about eight rows, where the
stored function changes five, so **it cannot be cheaper than the pipelined function**, which shares its waits too.
A standby's replay, which is one process, was 65% busy at 25,000 a second. That, and not the primary, is one shard's lasting limit.

| Tried | Result |
|---|---|
| lz4 for journals and accounts | The log at 22,000 a second: 236 and 233 MB a sample, against 250 and 272, for no more CPU. Kept. It only pays back what forecasts added. |
| A lookup and a plain insert, in place of `on conflict` | Claims 9% dearer, replay 6% cheaper, and a race would need a retry |
| Fill factors of 35, 70 and 90 | Write-backs 8% cheaper, 5% dearer and 11% dearer. In whole runs 35 showed nothing. |
| Four claims and four appends in flight | With one busy worker, p99 33, 53 and 44 against 51, 1,081 and 57. With two, no difference in six pairs. |
| No merging of claims, given four connections | Simpler, but that 1,081 is probably its doing: calls could no longer grow when commits slowed. See `postgres: make claims side by side`. |
| `open_datasync`, no `commit_delay`, write-backs in slices of 64 | Nothing clear, in one or two runs each |

Not built: claims kept in an unlogged table and rebuilt from the account after a failover, so that a new key's row is
written once. On paper it saves a quarter of the log, and costs the primary more.

**Why a second shard gained nothing.** It divides the replay and the log's lock, and neither was the limit. A ride costs
the same CPU (178 µs on one shard and 188 on two, at 25,000 a second), it waits for the slower of two shards, and six servers
sync to one disk. Sampled on the 32-core machine, which was busy, the commonest wait by far was a barrier's, for the log to be written.
We have not run shards on machines of their own.

**Beside the functions**, on the 8-core machine at scale 0.05, with 2 workers. Each cell is one run, with up to 25 s of
steal: the rate done, and its p99 in ms. Searches were for p99 ≤ 200 ms, in runs of 2 s.

| | Serializable | Pipelined | One shard | Two shards | Built in |
|---|---|---|---|---|---|
| By search | 6,360 (16) | 31,952 (53) | 18,848 (187) | 27,161 (172) | 44,055 (153) |
| For 15 s | 6,007 (5.8) | 27,940 (21) | 22,046 (121) | 22,202 (3,604) | 39,845 (85) |
| A fifth on one promo, by search | 2,352 (19) | 30,514 (147) | 19,027 (174), cut short | | |
| The same for 15 s | 2,008 (5.1) | 23,057 of 25,000 | 14,745 of 18,000 | 14,253 of 18,000 | 30,210 (259) |

**Neither goal is met there**: it is 3 to 4 times the serializable function, and with the promo less than the pipelined one.

## Under the new engine

Without forecasts, and with the engine rewritten for soft claims, one shard's peak fell by a fifth. These runs had the
32-core machine to themselves, with 6 workers at scale 0.01. They were offered 80,000 or 85,000 a second for only 3 s, so they
compare versions, and are no lasting rate.

| | Settles a second | Store's µs a settle |
|---|---|---|
| `eb77ac0` | 82,500, 82,900 and 85,000 | 176 to 178 |
| New, with a window of 1,024 jobs | 66,300 and 68,000 | 213 and 214 |
| The same, and a shard that is behind has its facts coalesced | 69,000 | 189 |
| **A window of 4,096** | 85,300 | 182 |
| Both | 79,400 | 192 |

Our first guess was the write-backs, which were 3.6 facts a settle against 2.6. But coalescing them gained nothing clear, and
was dropped. The limit was the window of jobs that may gather at once, of which one workflow gets half. It suits claims that are
answered from memory, and here each waits for a commit. So a store with durable claims gets four times the window.

Offered 90,000 alternately afterwards, it did 77,500 and 75,400, against 84,600 and 66,000 for `eb77ac0`. The ranges overlap,
but the old median is about 7% higher, so **parity is not shown**. Longer runs would settle it, since the old engine ended
each of these with more of its write-back still owed.

## What a review found

- **A wait for standbys heeds no timeout**, as we had believed, and does not notice that its caller has gone. While no standby
  answered, each attempt to connect left a process behind, until the server would have had room for nobody. A new
  connection now ends the waits that have been abandoned.
- **Nothing made the schema's version rise.** Workers that replay the roster's log by different rules could be given one
  tenure twice. A test now ties the version to a digest of the SQL and of a replay. The rules changed on the day that it was written.
- **Left as it is:** each append updates its journal's row, so a long transaction on the primary slows every commit.

With forecasts, `verify --postgres 2 --rate 2000` kept every promise across 39 faults in 240 s, of which 15 were promotions.
