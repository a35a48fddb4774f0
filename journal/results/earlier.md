# Figures of earlier commits

What the manual reported before it was cut down to [current figures](../../docs/performance.md). The job is [settling a ride](../../docs/reference/benchmarks.md#the-job).

## With TLS and tokens

This is how a cluster must run off loopback. One 32-core machine has six workers, three store nodes and the load generator, with 4.2 million accounts.
The figures are ranges of three runs of a plain build of `fee8e42e`, each on a new cluster with a new seed. The machine was otherwise idle, and its host took under 1% of the CPU.
Its cores are [hyperthreads](../full-machine.md#what-is-full) of an AMD EPYC, and fdatasync took 0.12 to 0.18 ms. Every answer was checked, and the books were read in the first row.

```sh
leaseflow bench steady --tls --scale 0.1 --warm-up 5 --seconds 10 --rate 100000
```

| Scenario | Offered a second | Seconds | Committed | p50 ms | p99 ms | µs a settle, in workers | In the store |
|---|---|---|---|---|---|---|---|
| `steady` | 100,000 | 10 | All | 4.4 to 4.6 | **7.6 to 8.2** | 70 to 71 | 71 to 74 |
| | 200,000 | 12 | 197,000 to all | 6.7 to 7.3 | 15, 242 and 2,507 | 39 to 41 | 47 to 48 |
| The same at `240a58f2`, while the host took 0.1%, 5% and 38% | 200,000 | 12 | All, all and 181,000 | 6.3, 8.1 and 117 | 11.3, 21 and 5,145 | 38 to 40 | 45 to 48 |
| The same at `028ea015`, while the host took 6%, 6% and 2% | 200,000 | 12 | All | 9.1 to 11.5 | 24, 183 and 991 | 41 to 42 | 48 to 50 |
| | 100,000 | 8 | All | 4.4 to 6.0 | 13.9, 10.6 and 7.7 | 69 to 71 | 71 to 75 |
| `steady` | 320,000 | 8 | 269,000 to 313,000 | 17 to 33 | 1,100 to 9,000 | 32 to 35 | 37 to 41 |
| `--zones 3 --zone-rtt-ms 1 --sync-ms 0.5-1` | 100,000 | 8 | All | 7.8 to 8.4 | 11.8 to 13.8 | 65 to 68 | 79 to 81 |
| `--http` | 100,000 | 8 | All | 6.3 to 6.4 | 11.8 to 15.2 | 105 to 106 | 68 to 70 |
| `mixed` | 100,000 | 8 | 89,000 to all | 5.2 to 31 | 14, 22 and 6,980 for rides | 71 to 77 | 63 to 67 |
| `hot-promo` | 100,000, and 5,000 hot | 8 | All | 4.6 to 4.8 | 7.8 to 8.6, and 18 to 21 for the hot | 71 to 73 | 69 to 70 |

Only the first and last rows meet their goals, and each run is too short to include a large compaction. An open cluster takes [about 5% less CPU](../revocation.md#against-an-open-cluster).
[Faults, upgrades, overload and PostgreSQL](earlier.md#faults-and-overload-secured) have their own page.

## Without tokens, on earlier commits

**One 32-core machine settles 200,000 rides a second at a p99 of 10.2 to 10.4 ms**, with 42 million accounts, while its host is quiet. A slower one holds about half of that. The goal was 10 ms, which it met at 185,000.
That is about six times what the old design held, and five or six times what PostgreSQL did. **300 workers on separate machines hold 400,000**, at a p99 of 104 ms. Several other goals are missed, and each page lists them.

*The old design* is that from before [soft claims](../soft-claims.md). A figure that names no commit was measured on it, at `59b55cc`.
A row uses the batched protocol, and is one run, unless it says otherwise.

| | Settles a second | p99 ms | More |
|---|---|---|---|
| One machine, 42 million accounts, for 60 s, books read, at `f4e7619` | 200,000 | 10.2, 10.4 | [One machine](one-machine.md): rates, rivals, events and faults |
| The same, while the host took 2 to 4 cores | 200,000 offered | 25, 233, ∞ | |
| The same, on a quiet host | 185,000 | 9.7 | |
| The same with counters, at `896cf6b` | 300,000 | 72 | |
| One machine, 4.2 million accounts, for 10 s, books not read, at `f4e7619` | 60,000 | 3.4 | |
| The same over plain HTTP | 100,000 | 6.8 | |
| The same, batched, for 8 s, with a fifth of rides on one promo | 50,000 | 12.1 | |
| With a hot promo, on 42 million accounts, for 24 s, at `ed6626e` | 85,000 | 22 for its rides | [Overload, hot keys and storms](scenarios.md), and rival designs |
| 300 workers on separate machines, with counters, 42 million accounts, for 60 s, books read, at `e2719ea` | 400,000 | 104 | [Many machines](many-machines.md): scale, overload and faults |
| The same, for 12 s, books not read, at `98ee34c` | 749,000 | 153 | |
| 1.49 billion keys, on the old design | 45,000 | 135 | [The journal](../separate-machines.md#149-billion-keys) |
| On one PostgreSQL shard, 2.1 million accounts, for 10 s, books read, at `ddd1481` | 50,000 | 43 | [One machine](one-machine.md#with-postgresql-as-the-store), and [the old design](postgresql.md) |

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

## Checks

| Check | Found |
|---|---|
| [Simulation](../simulation.md), at `1737f48` | 100,000 seeds that had not been run before, from 20270102400000, all passed. |
| [Planted bugs](../../tools/planted/bugs.toml), at `4543522` | 153 of 154 were caught by every test that names them. The second round of a commit hid an early acknowledgement from the seeded faults. A script now catches that one, and they catch it in a store with one round. |
| Two half hours of mixed faults, side by side, at `ddd1481` | Every promise kept, across 321 faults and 2.2 million commits |
| [`verify` at 200,000 a second](one-machine.md#faults), at `f4e7619` | Every promise kept, across 16 faults |
| [A checker written from the docs alone](../../docs/promises.md), on separate machines, at `896cf6b` | Nothing, in 5.6 million jobs, on both stores |
| [Power loss and partitions](../separate-machines.md#power-loss-and-partitions), on the old design | Every promise kept. With the log's sync taken out, the same faults broke it. |

## Known weaknesses

These cost only time, as do [the known issues](../../docs/known-issues.md).

- **Hundreds of workers are slow to recover from a deep overload**: 12 s to over 20 s at `e2719ea`, while [a backlog of write-backs](../gateways.md#what-is-still-wrong) drains.
- **A small key that is flooded slows its holder's other work**, to [a p99 of 14 ms](scenarios.md#one-key-with-too-much-work).
- **Failover is slower under load.** Waits were normal about 1 s after a store leader's death on one machine at 100,000 a second. On 300 workers it took 2 to 3 s.
  During an overload, a paused worker may be given up to 10 s.
- **Near its peak, a cluster needs all its cores.** When a host took 2 to 4 of 32, p99 at 200,000 a second was 25 ms or far more.
- **One plain key has a sharp ceiling.** A ninth more than it can take makes waits of 0.6 s or more.
- **Keys that a workflow does not declare cost it further runs.** Give [`keys`](../../docs/reference/workflows.md) for any that reads many.
- **Merges can fall behind a long import.** Keep half of each store node's disk free.
- **Very many old rides still cost something.** [Thirty times as many](../../docs/results/large-tables.md) took half as much CPU again in the store.

## Faults and overload, secured

A plain build of `240a58f2`, with the machine and the cluster of [the performance page](earlier.md#with-tls-and-tokens). Each scenario ran three times.
**The host took 0.1%, 5% and 38% as much CPU as the runs used**, and each cell is in that order, so its last figure says little. No answer was wrong, and outside the overload every request was answered.
The books were read, and balanced, after the upgrade and in the last two rows.

```sh
leaseflow bench rolling-upgrade --tls --scale 0.1 --warm-up 5 --seconds 24 --rate 100000
```

| [Scenario](../../docs/reference/benchmarks.md#scenarios) | `--rate` | `--seconds` | Figure | Runs | Goal |
|---|---|---|---|---|---|
| `rolling-upgrade`, from this program held to the version before | 100,000 | 24 | Worst second's p99, ms | 131, 639, 127 | 100: **missed** |
| `restarted-store` | 100,000 | 10 | The same | 38, 31, 206 | 50: met in two |
| `killed-leader` | 100,000 | 8 | Seconds until normal | 0.5, 0.5, 0.9 | 1: met |
| | | | Worst second's p99, ms | 426, 393, 1,212 | |
| `lost-zone-killed --workers 9` | 120,000 | 18 | Seconds until normal | 1.1, 0.8, and one with no calm before | 3 |
| | | | Worst 10 s from 3 s on, p99 in ms | 45, 47, 6,750 | About 36: **missed** |
| `lost-zone-silent --workers 9` | 120,000 | 18 | Seconds until normal | 1.6, 1.6, 2.6 | 3 |
| | | | Worst second from 3 s on, p99 in ms | 54, 56, 104 | 100 |
| `overload --multiple 5`, which lasts 10 s | 250,000 | 20 | Goodput, as a share of that rate | 68%, 71%, 53% | 80%: **missed** |
| | | | Seconds until normal | 3, 3, 4 | 5: met |
| `steady --scale 0.01 --warm-up 2` | 500 | 5 | The store's cores | 1.0, 1.1, 1.4 | 0.5: **missed** |
| `steady --postgres 1 --scale 0.02 --warm-up 3` | 15,000 | 8 | p99, ms | 17, 30, 46 | |

- **The runs that lost a zone committed only 100,000 to 109,000 a second**, with none unanswered. Until `6efbb70d`, a sender whose workers were all lost sent no more. So they do not show that 120,000 survives.
- In the overload the generator shared the cores, and sent 0.7 to 1.1 s late at p99.

## PostgreSQL on 8 cores

On one 8-core
machine, with everything on it:

| Most rides a second | As usual | A fifth on one promo |
|---|---|---|
| A serializable stored function | 6,000 to 9,000 | 2,400 |
| The same, [pipelined by hand](../../docs/reference/benchmarks.md#against-postgresql-and-redis) under read committed | 28,000 to 32,000 | 23,000 to 30,000 |
| Leaseflow on PostgreSQL | 19,000 to 27,000 | 14,000 to 19,000 |
| Leaseflow on its own store | 40,000 to 44,000 | About 30,000 |

Those are a few short runs on a noisy host, with a p99 of tens of milliseconds for the first, and up to
seconds for the rest. At 10 ms the order changes: there Leaseflow on
PostgreSQL did about 3,000, and both functions at least 8,000. [Later runs](postgresql.md), on a busier host, were lower for all.

[On separate machines](postgresql.md#on-separate-machines) of 4 cores, one, two and four shards served 15,000, 30,000 and 61,000 rides a second,
with a median wait of about 100 ms. The built-in store served 60,000 on three such machines instead of twelve, at 23 ms.

## Large tables, on a busy machine

- **A page** of 100 names among 11 million keys took 142 ms, and 366 ms of the store's CPU. With `cab0d3a5` it took 139 and 364.
- **A node is now filled with one write at a time.** At 20,000 settles a second that ran at 133 MB a second, where `dd` wrote 245, and p99 was no higher than before.
- **Power cuts.** [`scripts/power-cuts`](../../scripts/power-cuts) cut a whole cluster four times in a migration, four in a split and its cleaning, and twice in an expiry.
  No key was lost and none came back. `verify` ran through the split, and kept all five promises.

## An independent check on separate machines

[`tools/outside-check`](../../tools/outside-check/README.md) shares no code with the product, and its authors wrote none
of it. Its README lists each promise, of this page and the others, and how it is checked. It catches all 46 of its forged histories.
In the program of `c17ab39` it also catches two real bugs that have since been fixed: a timer that was dropped for the form of its id,
and two deploys at once that dropped a workflow.

**At `896cf6b` it found no broken promise.** Four clusters shared 15 separate machines, five for the stores, six for workers and four for
clients. They met 68 faults, in two runs of about five minutes:

| Store | Workers | Jobs | A store node's `cache-mib` |
|---|---|---|---|
| Three replicas | 4 | 2,324,000 | 8, then 128 |
| Five replicas, with TLS and tokens | 4 | 1,160,000 | 600, then 16 |
| Three replicas, with claims [through gateways](../../docs/internals/soft-claims.md#gateways) | 48 | 1,470,000 | 32, then 8 |
| PostgreSQL 15 with two standbys, with TLS and tokens at the workers | 4 | 603,000 | |

Workers had caches of 2 to 64 MiB, so that keys went back to the store. Each cluster had an id window in one of its runs.
Each met partitions of two and three sides, one-way cuts, lossy and slow links, pauses of up to 14 s, and kills.
Each lost power: on a minority, on all while a minority lagged, again during the restart, and on every node. The built-in store also met empty disks,
and old ones beside replicas that had missed writes, with the only good copy paused. Its groups were split under faults.
A PostgreSQL standby was twice promoted while the old primary lived on. Every run had counters, cancels, events, timers, rival deploys,
dead letters, dry runs, overload, exports and backups, of which 16 were restored. No node panicked or ended by itself.

In the first run, the two machines whose folders had been copied without a sync came back from a loss of power with no identity file. Their nodes set
their data aside and copied it from their peers, and five replicas took 12 s to serve again. With the copies synced, that did not recur.

**The simulator failed 2 of 100,000 new seeds** at that commit, from 7,310,000,000 on. Neither had a wrong answer, and both pass now.
In one [the check was wrong](../bugs/t08-simulator-wanted-more-than-a-window-allows.md), and in the other
[a request timed out](../bugs/t07-a-long-burst-times-out-with-no-fault.md) where it should have been turned away.

What it did not cover:

- **A missing `fsync` of the built-in store's log.** The loss of power was emulated. It dropped unsynced writes from the page cache, but the log is written past that.
- High rates. Each cluster was offered 600 to 4,000 jobs a second, with bursts of up to eight times that.
- The retries of the Rust client and the SDKs, since the check makes its own calls.
- Wrong clocks, full disks, damage within a file, adding or removing store nodes, several PostgreSQL shards, and TLS to PostgreSQL.
- Any commit after `896cf6b`.

## Before the fixes to quotas and advice

Measured on `fee8e42e`, while the host took under 1% of the CPU. CPU is in µs a settle.

| [Scenario](../../docs/reference/benchmarks.md#scenarios) | Rate | Seconds | Committed | p50 ms | p99 ms | Workers' CPU | The store's |
|---|---|---|---|---|---|---|---|
| `steady` † | 100,000 | 10 | All | 4.4 to 4.6 | **7.6 to 8.2** | 70 to 71 | 71 to 74 |
| `steady` | 200,000 | 12 | 197,000 to all | 6.7 to 7.3 | 15, 242, 2,507 | 39 to 41 | 47 to 48 |
| `steady` | 320,000 | 8 | 269,000 to 313,000 | 17 to 33 | 1,100 to 9,000 | 32 to 35 | 37 to 41 |
| `steady --zones 3 --zone-rtt-ms 1 --sync-ms 0.5-1` | 100,000 | 8 | All | 7.8 to 8.4 | 11.8 to 13.8 | 65 to 68 | 79 to 81 |
| `steady --http` | 100,000 | 8 | All | 6.3 to 6.4 | 11.8 to 15.2 | 105 to 106 | 68 to 70 |
| `mixed` | 100,000 | 8 | 89,000 to all | 5.2 to 31 | 14, 22, 6,980 for rides | 71 to 77 | 63 to 67 |
| `hot-promo` | 100,000, and 5,000 hot | 8 | All | 4.6 to 4.8 | 7.8 to 8.6, and 18 to 21 for the hot | 71 to 73 | 69 to 70 |

Only the first and last rows meet their goals. On `028ea015`, while the host took 2 to 6%, p99 was 7.7 to 13.9 ms at 100,000, and 24, 183 and 991 ms at 200,000. On `240a58f2`, it was 11.3, 21 and 5,145 ms at 200,000.

Then `09bb36ff` and `d522432f` ran alternately, three times each and six at 200,000, while the host took under 0.2%.
Neither stalled at 200,000, so this does not show that fix's gain.

| | `09bb36ff` | `d522432f` |
|---|---|---|
| `steady` at 100,000: p99 ms, and workers' µs | 7.2 to 7.8, and 68 to 70 | 6.5 to 7.3, and 52 to 54 |
| At 200,000: p99 ms | 10.5 to 12.7 | 10.5 to 11.8 |
| At 320,000: p99 ms | 4,489, 132, 85 | 56, 1,868, 3,949 |
| `mixed` at 100,000: p99 ms | 8,356, unanswered, 1,974 | 8.1 to 9.5 |
| Goodput at five times 250,000 | 69% to 73% | 68% to 73% |
