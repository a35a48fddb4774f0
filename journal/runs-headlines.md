# Headline runs, checks and sizing

A record of past runs. [The performance page](../docs/performance.md) has the latest of each kind.

The job is [settling a ride](../docs/reference/benchmarks.md): a TypeScript workflow over four to eight keys, under
a client's id, on three replicas with fsync on. The machines are virtual, and share their hosts. No run gave a wrong answer.

## With TLS and tokens

This is how a cluster must run off loopback. One 32-core machine has six workers, three store nodes and the load generator, with 4.2 million accounts.
The figures are ranges of three runs of a plain build of `fee8e42e`, each on a new cluster with a new seed. The machine was otherwise idle, and its host took under 1% of the CPU.
Its cores are [hyperthreads](full-machine.md#what-is-full) of an AMD EPYC, and fdatasync took 0.12 to 0.18 ms. Every answer was checked, and the books were read in the first row.
The rows of ten runs had 10 s of warm-up and their books read, and the host took up to 3%.

```sh
leaseflow bench steady --tls --scale 0.1 --warm-up 5 --seconds 10 --rate 100000
```

| Scenario | Offered a second | Seconds | Committed | p50 ms | p99 ms | µs a settle, in workers | In the store |
|---|---|---|---|---|---|---|---|
| `steady` | 100,000 | 10 | All | 4.4 to 4.6 | **7.6 to 8.2** | 70 to 71 | 71 to 74 |
| Ten runs of `85fdbb11` | 200,000 | 60 | All, but for 3,139 and 7,367 in two | 6.5 to 9.3 | 13 to 92, and 2,359 and 2,556 in those | 39 to 43 | |
| `steady` | 320,000 | 8 | 269,000 to 313,000 | 17 to 33 | 1,100 to 9,000 | 32 to 35 | 37 to 41 |
| `--zones 3 --zone-rtt-ms 1 --sync-ms 0.5-1` | 100,000 | 8 | All | 7.8 to 8.4 | 11.8 to 13.8 | 65 to 68 | 79 to 81 |
| `--http` | 100,000 | 8 | All | 6.3 to 6.4 | 11.8 to 15.2 | 105 to 106 | 68 to 70 |
| `mixed`, ten runs of `85fdbb11` | 100,000 | 60 | All | 4.4 to 5.3 | 9.7 to 16.9 | 72 to 76 | |
| `hot-promo` | 100,000, and 5,000 hot | 8 | All | 4.6 to 4.8 | 7.8 to 8.6, and 18 to 21 for the hot | 71 to 73 | 69 to 70 |

Only the first and last rows meet their goals, and each run is too short to include a large compaction. An open cluster takes [about 5% less CPU](revocation.md#against-an-open-cluster).
[Faults, upgrades, overload and PostgreSQL](runs-secured.md) have their own page.

## Without tokens, on earlier commits

**One 32-core machine settles 200,000 rides a second at a p99 of 10.2 to 10.4 ms**, with 42 million accounts, while its host is quiet. A slower one holds about half of that. The goal was 10 ms, which it met at 185,000.
That is about six times what the old design held, and five or six times what PostgreSQL did. **300 workers on separate machines hold 400,000**, at a p99 of 104 ms. Several other goals are missed, and each page lists them.

*The old design* is that from before [soft claims](soft-claims.md). A figure that names no commit was measured on it, at `59b55cc`.
A row uses the batched protocol, and is one run, unless it says otherwise.

| | Settles a second | p99 ms | More |
|---|---|---|---|
| One machine, 42 million accounts, for 60 s, books read, at `f4e7619` | 200,000 | 10.2, 10.4 | [One machine](runs-one-machine.md): rates, rivals, events and faults |
| The same, while the host took 2 to 4 cores | 200,000 offered | 25, 233, ∞ | |
| The same, on a quiet host | 185,000 | 9.7 | |
| The same with counters, at `896cf6b` | 300,000 | 72 | |
| One machine, 4.2 million accounts, for 10 s, books not read, at `f4e7619` | 60,000 | 3.4 | |
| The same over plain HTTP | 100,000 | 6.8 | |
| The same, batched, for 8 s, with a fifth of rides on one promo | 50,000 | 12.1 | |
| With a hot promo, on 42 million accounts, for 24 s, at `ed6626e` | 85,000 | 22 for its rides | [Overload, hot keys and storms](runs-scenarios.md), and rival designs |
| 300 workers on separate machines, with counters, 42 million accounts, for 60 s, books read, at `e2719ea` | 400,000 | 104 | [Many machines](runs-many-machines.md): scale, overload and faults |
| The same, for 12 s, books not read, at `98ee34c` | 749,000 | 153 | |
| 1.49 billion keys, on the old design | 45,000 | 135 | [The journal](separate-machines.md#149-billion-keys) |
| On one PostgreSQL shard, 2.1 million accounts, for 10 s, books read, at `ddd1481` | 50,000 | 43 | [One machine](runs-one-machine.md#with-postgresql-as-the-store), and [the old design](runs-postgresql.md) |

## Half an hour

One run of the old design, on an 8-core machine with 4.2 million accounts, at 14,000 settles a second. Its host took about a third of its CPU,
so the waits are long, and a slight creep would not show. At `88da7a1`, on a quieter one, the median second's p99 went from 38 ms to 26.

```sh
leaseflow bench steady --workers 2 --scale 0.1 --rate 14000 --seconds 1800 --id-window 60 \
    --worker-flags "--cache-mib 128" --store-flags "--cache-mib 256"
```

| Minutes | 0 to 5 | to 10 | to 15 | to 20 | to 25 | to 30 |
|---|---|---|---|---|---|---|
| The median second's p99, ms | 160 | 152 | 141 | 54 | 104 | 148 |
| The worst second's | 434 | 309 | 305 | 253 | 228 | 356 |

Every request was answered, and the books balanced over 25.3 million receipts. A store node stayed
near 600 MiB from the sixth minute. A worker grew as its cache filled, and stayed near 190 MiB from the 18th.
So a node takes its cache and a fixed amount more. No journal had more than 5 MB to write back, at a look every 10 s.
The cluster's folder grew by about 400 bytes a settle, over three replicas.

## Watches

`sdk/go/bench/watches/run` keeps 50,000 [watches](../docs/reference/watches.md) at one of three secured workers, which then takes about 200 MB. Writes enter at the others, and are timed until a watcher has them.
The machine had 32 cores and other work, at a load of 50 to 60, so a commit alone had a p99 of 17 to 32 ms.

| Watchers of each key | p99, for a key that seldom changes | For one that changes all the time |
|---|---|---|
| 1 | 37 to 57 ms | 108 to 112 ms |
| 100 | 24 ms | 108 ms |
| 25,000 | | 1,350 ms |

## Checks

| Check | Found |
|---|---|
| [Simulation](simulation.md), at `1737f48` | 100,000 seeds that had not been run before, from 20270102400000, all passed. |
| [Planted bugs](../tools/planted/bugs.toml), at `4543522` | 153 of 154 were caught by every test that names them. The second round of a commit hid an early acknowledgement from the seeded faults. A script now catches that one, and they catch it in a store with one round. |
| Two half hours of mixed faults, side by side, at `ddd1481` | Every promise kept, across 321 faults and 2.2 million commits |
| [`verify` at 200,000 a second](runs-one-machine.md#faults), at `f4e7619` | Every promise kept, across 16 faults |
| [A checker written from the docs alone](../docs/promises.md), on separate machines, at `896cf6b` | Nothing, in 5.6 million jobs, on both stores |
| [Power loss and partitions](separate-machines.md#power-loss-and-partitions), on the old design | Every promise kept. With the log's sync taken out, the same faults broke it. |

## Known weaknesses

These cost only time, as do [the known issues](../docs/known-issues.md).

- **Hundreds of workers are slow to recover from a deep overload**: 12 s to over 20 s at `e2719ea`, while [a backlog of write-backs](gateways.md#what-is-still-wrong) drains.
- **A small key that is flooded slows its holder's other work**, to [a p99 of 14 ms](runs-scenarios.md#one-key-with-too-much-work).
- **Failover is slower under load.** Waits were normal about 1 s after a store leader's death on one machine at 100,000 a second. On 300 workers it took 2 to 3 s.
  During an overload, a paused worker may be given up to 10 s.
- **Near its peak, a cluster needs all its cores.** When a host took 2 to 4 of 32, p99 at 200,000 a second was 25 ms or far more.
- **One plain key has a sharp ceiling.** A ninth more than it can take makes waits of 0.6 s or more.
- **Keys that a workflow does not declare cost it further runs.** Give [`keys`](../docs/reference/workflows.md) for any that reads many.
- **Merges can fall behind a long import.** Keep half of each store node's disk free.
- **Very many old rides still cost something.** [Thirty times as many](runs-large-tables.md) took half as much CPU again in the store.

## Sizing

This was written before [the run on 2 billion keys](runs-many-machines.md#secured-on-2-billion-keys). Kestrel's 400,000 a second had then been run only on 42 million accounts, which fit in the store's memory. Three quarters of its 2 billion keys were run only at
a ninth of that rate, with smaller values, on the old design. So this is extrapolated.

- **Prefer few busy workers to many idle ones.** A settle cost six workers 50 µs at 200,000 a second, and 300 workers 126 µs at 400,000.
  Give each worker three or four cores and 10,000 to 25,000 settles a second.
- **CPU.** Allow 130 µs a settle in thin workers, and as much in a store whose tables [outgrow its cache](store-memory.md#ten-minutes-on-large-tables). Keep half of each in reserve. For
  400,000 a second that is about 100 cores of each.
- **The hottest key** runs on one thread. On 8 cores, rides that all drew on one promo reached 11,000 to 21,000 a
  second, and 25,000 to 34,000 with [counters](../docs/reference/workflows.md). Kestrel's busiest fee account would take 56,000.
- **Memory.** Beyond its name and value, a cached key takes about 100 bytes if both are short, as a wallet's
  are, and about 170 if both are long. That was measured at an earlier commit.
- **Disk.** Small keys took 26.5 bytes each in every replica, and a ride's receipt and outcome 190. Allow twice the tables' size, for merges.

## The archive's cost

From `leaseflow bench steady --tls --scale 0.1 --seconds 7 --archive`, on one idle 32-core machine, with the archive in memory. Each is the median and range of three alternate runs.

| | Off | On |
|---|---|---|
| p99 at 100,000 settles a second | 10.6 ms (9.3 to 12.3) | 11.4 ms (10.8 to 13.9) |
| Settles a second, when 340,000 are sent | 261,000 (260,000 to 297,000) | 247,000 (243,000 to 273,000) |
| The worst lag | | 0.94 s |

A settle adds 195 bytes to the log, and its receipt and id 165 to each base. In one run each on that machine, without TLS, about 10 million keys and ids were restored in 7.5 s,
one reader took 280,000 lines of the feed a second, and a standby stayed within 2.5 s of 200,000 settles a second, and was promoted in 3.2 s.

## A backup's cost

When the scan still read one shard at a time, on a machine that was already overloaded, a backup of 1.3 million keys and ids took 10 s at 8,000 settles a second. Throughput held, the median wait went from about 11 ms to 18, and p99 from about 30 ms to 110.
