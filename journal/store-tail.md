# The store's tail: waiting for a core

At 200,000 settles a second, p99 was 26 to 45 ms against a goal of 10, though no thread was full. We had expected claims that wait for the lock behind a write-back.

Throwaway histograms timed each step on one clock. Runs are single, of 14 s, secured, on an idle EPYC virtual machine with 32 hyperthreads: six workers, three store nodes on one disk, four senders and
4.2 million accounts. Answers were checked, and books not read. The program is `679eb3a4`.

## Where it was

| Step, in ms | p50 | p99 | p99.9 |
|---|---|---|---|
| A claim, from its worker until a node's thread has it | 0.2 | **4.5** | 11 |
| It waits for the lock | 0.001 | 0.07 | 1.6 |
| It is answered, with that wait and any read | 0.015 | 0.2 | 2.2 |
| An append waits for the next entry | 0.56 | 2.7 | 6.3 |
| One replica writes and syncs that | 0.79 | **4.5** | 7.5 |
| The entry, from proposed to answered | 3.2 | 13 | 18 |
| The append, as its worker sees it | 4.5 | 15 | 21 |

So the lock was not it. A claim's wait is one tick of the kernel, 4 ms, during which its thread has been woken on a core where a checkpoint or a write-back is running.
Every six seconds all these doubled. That is when the record groups' buffers fill, all at once, and most then run out of leeway together.

| Changed | Settles' p50 / p99 ms | An append's | The store's µs |
|---|---|---|---|
| Nothing, twice | 9.3 / 89, 9.3 / 40 | 4.5 / 15, 4.5 / 18 | 46.9, 47.6 |
| The data in memory, and not on the disk | 6.2 / 27 | 2.2 / 8.9 | 45.1 |
| **Slices of 100 µs for the threads that commits wait for, and checkpoints in the idle class** | **7.7 / 15.4** | 3.2 / 8.9 | 53.0 |
| Real-time priority for those threads, the idle class, no disk and no purges | 5.6 / 446: the generator was starved | 1.6 / 2.7 | 51.6 |
| The allocator never gives memory back | 8.4 / 31 | 3.8 / 13 | 45.5 |
| An entry each 0.5 ms, and not 1 | 8.1 / 31 | 3.8 / 15 | 48.9 |

[An earlier trial](journal-path.md#priorities) of short slices had shown nothing. It went by the mean wait for a core, on an emptier machine. Quicker answers make smaller batches, so part of the gain is paid for in CPU.

## What was built

- **[Short slices](../crates/store/src/scheduling.rs)**, as in that run.
- **Long work yields its core every 150 µs**, in place of the idle class. A thread cannot leave that class again without a privilege, and on a full machine it would get a thirty-seventh of what a niceness of 10 gives.
  Yielding also serves the records' Raft threads, which take the lock and so could never be in that class. It stops for a while when a yield turns out to be long.
- **Each group's first checkpoint is early** by a fraction of its own, which keeps them out of phase.

None of the three was timed alone, and the 15.4 ms above is the prototype's. On a machine with a load of 127, the claims' threads waited for a core 0.9 times as long as they ran,
against 10 and 5.5 times for the old program just before and after. That is one run, under a load that varied, and the program had other changes too.

## On an idle machine

`679eb3a4` and then `fee8e42e`, which has [the workers' changes](full-machine.md#on-an-idle-machine) too, in three alternate runs by [the performance page's method](runs-headlines.md#with-tls-and-tokens). Times are in ms.

| `steady` | Mean commit stage | p50 | p99 | The store's µs |
|---|---|---|---|---|
| 100,000 | 3.4-3.7, then 2.9-3.1 | 4.9-5.2, then 4.4-4.6 | 11.3-12.1, then 7.6-8.2 | 62-66, then 71-74 |
| 100,000 in three zones | 5.1-5.6, then 4.9-5.4 | 8.2-8.8, then 7.8-8.4 | 17.0-19.3, then 11.8-13.8 | 74-79, then 79-81 |
| 200,000 | 5.6-6.0, then 4.1-5.8 | 8.0-8.8, then 6.7-7.3 | 24-30, then **2,507, 242** and 15.2 | 44-46, then 47-48 |

At 200,000 the two bad runs' worst seconds had a p99 of 4.3 and 3.0 s, where the old program's worst was 0.1 s. Every request was answered.

We suspected split values, and ran three more rounds with `240a58f2`. Each cell has a p99 in ms for each round. The host's share is of all that the program ran in that round.

| | Host's share | 200,000 | With `--split-rate never` | On PostgreSQL, at 15,000 | The store's cores at 500 |
|---|---|---|---|---|---|
| `679eb3a4` | 0.2%, 5%, 0.3% | 48, 84, 30 | | 17.3, 25, 17.0 | 1.1, 1.4, 1.0 |
| `240a58f2` | 38%, 5%, 0.1% | 5,145, 21, 11.3 | 124, 49, 10.9 | 46, 30, 17.4 | 1.4, 1.1, 1.0 |

**That does not settle it.** Waits of seconds came in three of six runs with splits, and in none of three without. But they came only in runs whose host took more than 0.1%, and the old program had one second of 1,044 ms too.

## A crowd

72 workers and nine nodes on that machine, at 60,000 a second on a beat of 1 ms, took 222 µs a settle in workers and 150 in the store. Journals were 70 of that, and claims 38, of which answering was about 5. The rest of claims is passing them on, and packets.

By the old rule, 300 workers on 30 nodes would have had the same beat, and 30 gateways that each write to 30 leaders on it. These are by arithmetic, at 400,000 a second:

| | Gateways | Beat | Exchanges of claims a second | Appends | Journal entries |
|---|---|---|---|---|---|
| Before | 30 | 1 ms | 910,000 | 220,000 | 10,000 |
| Before, with a zone's workers gone | None | None | About 1,300,000 | Up to 400,000 | 10,000 |
| [Now](../crates/store/src/health/detector/crowd.rs) | 12 | 3 ms | 220,000 | 100,000 | 3,300 |

That adds about 4 ms to a wait on a network that is not full. A crowd's entries also keep to the whole beat and not half of it, and a worker's 60 timers for probes and idle links share their wake-ups. Neither was timed alone.
What a packet costs differs severalfold between networks, so `--call-interval-ms` sets the beat. By these figures the store alone still takes about 85 µs there.

## Two kinds of work that fed an overload

Both were found by reading, after a run on separate machines showed their effects. Tests show each, and neither was timed.

- **Grants were persisted while their write-backs were on the way.** Once write-backs lagged by 750 ms, every new key was written twice, and so went to the mutable part for good: 79 million of 189 in one import.
  Waiting longer for every grant would make a failover resend more. So only stretches in which many new keys are left wait 3 s.
- **A node with three journal groups rewrote its log.** raft-engine's purge threshold was set for the founding groups. Once they keep more than four fifths of that, each purge copies their entries to its other queue, on
  the disk that commits wait for. A thread of the log's readers took up to 29% of a core. Journal groups now [divide the log](../crates/store/src/storage/retention.rs), and it grows if that is not enough.

## What was not built

| Idea | Why not |
|---|---|
| A shorter path for a journal entry than openraft's | By perf, openraft is 8% of the leader's thread and 12% of a follower's, and tokio and futures about 17%. The kernel is 32 to 41%. Those libraries come to under 2 µs a settle at 200,000. |
| Writing a follower's log on its Raft thread | It saves two of an entry's wake-ups on each node, and a hung disk would stop its heartbeats. |
| Fewer requests to the disk in a sync | There are 2.7: the data, a flush, and half of the time the inode, since this ext4 has no journal. A program cannot turn off the change of its time. |
| Prefetching across a batch of claims, and answering with no future | Answering is 2 µs for a crowd's claim. Nearly half of that thread is the kernel's. |
| Trimming what a follower does for an after-image | What the profile shows to be needless adds up to 1.2 µs a settle. |
| Shipping runs | [Its bound](store-data-path.md#doing-record-work-once) is 9.5 µs of 47, and it would take a failover to about 1 s. |
| Half a core at 500 a second | It takes 1.02: the journals 0.66, record groups 0.25 and claims 0.09. Each settle is an entry of 1.2 ms, so even free heartbeats would not do. Entries would have to wait some 8 ms for each other, where a settle now takes 1.8. |

**So the goal of 20 µs is missed**, and so is the half core.

## The stall is not from split values

At `028ea015`, secured, in three alternate runs of 12 s at 200,000 a second, p99 was 24, 183 and 991 ms. With `--split-rate never` it was 45, 25 and 2,064.
The host took 6%, 6% and 2%, so the worst pair had the calmest host. Each run that stalled resent 90,000 to 150,000 requests, and the others none, so admission is probably refusing work.
The debt of write-backs is the next suspect: with six groups, a debt to one still holds back all work. That is a guess.

At 100,000 a second, the same three had a p99 of 13.9, 10.6 and 7.7 ms, for 69 to 71 µs in workers and 71 to 75 in the store.
