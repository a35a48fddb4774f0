# The whole target, on many machines

**The questions**, which one machine cannot answer, since it has neither the cores nor the disk.

1. Do 2 billion keys of real size, 300 workers and three zones hold 400,000 settles a second, secured, with the archive on, through merges, id expiry and the loss of a zone?
2. Is the rate for each machine at 300 workers 80% of that at 30? The run at a tenth of the size comes first, and is also the rehearsal.
3. What gives way first on the way to a million?

## Auditing it

The books were read through one export, and every generator sent its ledger to the first. For 30 minutes at the peak that is 1.7 billion receipts through one connection,
and 8 GB of notes: over an hour, by arithmetic, with the whole cluster waiting.

| Considered | Why not |
|---|---|
| Each generator exports a prefix | Snapshots take turns, so they would still run one after another |
| Listings, which need no snapshot | A page merges 1,024 slots, and is far slower for each key |
| Auditing a sample | It cannot show that money is conserved |

So an export can be read in shares of one snapshot, which a warehouse needs too. Readers with one nonce already held one snapshot, so the store did not change.
Each generator adds what it reads to checksums, and takes its own answers away, and the sums must cancel. Every test of the exact audit now also runs this one, and they must agree.

## The rehearsal, at a tenth

`c6fa5921`, on three store machines of 4 cores and 30 workers on three of 6, secured, with 200 million keys. All figures in this entry are from single runs on rented virtual machines.
Their round trip was 2 ms when idle, each spent about a core on a tunnel for its packets, and hosts took up to half of a machine's CPU for seconds at a time.

| Found | Done about it |
|---|---|
| Importing the keys took 912 s. Two fifths of them went to the mutable part, and 11 GB of data nearly filled 24. | Old rides are loaded as a restore, and keys whose grants were persisted go to generations too |
| The first base scanned 40,000 keys a second for each group, with every machine idle | No rests while nothing commits |
| 40,000 a second: p50 46 ms and p99 137, for 130 µs in workers and 199 in the store. That run lost a zone, and had normal waits after 1.1 s. The books balanced. | |

## The first whole run

`95fba7b3`. 30 store machines and 30 for the workers, of 6 cores each, ten generators of 4, and MinIO on twelve of 3. Zones were names only: no delay was added, and syncs took 0.2 ms.
Store nodes had `--threads 4 --cache-mib 10240 --journal-groups 12 --record-groups 30`, and workers `--threads 1 --intake-threads 1 --cache-mib 512`.
The 2 billion keys loaded in 380 s, and took 10.5 GB on each node. Their base took 9 minutes.

| | Offered | Seconds | Conditions | Done a second | p50 / p99 ms | µs: workers, store |
|---|---|---|---|---|---|---|
| 1 | 400,000 | 60 | The archive on | 232,000, and 38% unanswered | ∞ | 240, 203 |
| 2 | 200,000 | 25 | The archive off, from here on | All | 50 / 136 | 250, 203 |
| 3 | 400,000 | 25 | The slowest store node stopped, and a beat of 6 ms from here on | 380,000, by one generator | 108 / ∞ | 142, 136 |
| 4 | 400,000 | 75 | The same, with no learned routes | All | 69 / 214 | 144, 133 |
| 5 | 400,000 | 40 | As 3 | 325,000 | 94 / ∞ | 166, 149 |
| 6 | 700,000 | 20 | As 4 | 692,000 | 100 / 6,554 | 103, 95 |
| 7 | 400,000 | 36 | Two store nodes frozen for 3 s, 15 s apart. The stopped one was still being filled at first. | 340,000, and 11.9% unanswered | 121 / ∞ | 153, 145 |
| 8 | 400,000 | 36 | The same two faults, with the fix below in the workers, and every node whole | 399,000, and 0.3% unanswered | 68 / 3,200 to ∞ | 138, 126 |
| 9 | 400,000 | 60 | As 8, but a zone is killed for 20 s | 12% unanswered | Normal after 21.5 s | |

After run 7 **the books balanced**: 42 million accounts and 1.13 billion receipts, of which that run's 16 million were held against their answers. The slowest generator read its share in 502 s.

**Our first guess was wrong.** Run 4 held and run 5 did not, so we blamed learned routes. But run 5 was better than run 4 until its seventh second, and the store's logs
had a record leader being replaced just then. Run 4 was simply one in which no leader changed.

**One slow group of thirty held up everything.** It is needed by one ride in eight, yet throughput fell by half or more for 20 s. Two causes were found by reading, and mended together:

- A debt of write-backs to any one group stopped a worker from starting any job. It now takes debts to an eighth of the groups.
- Jobs that waited for that group raised the window's idea of a usual wait. They then stayed in the window for 700 ms, and filled it. An overtaken job now counts for at most twice the usual.

Run 8 had other changes to the workers too, and a healthier store, so it does not show what each gains. In it, throughput was back 4 s after the first freeze, and the backlog was gone after 12.

## What is still wrong

- **The archive fell behind for good**, by over two minutes. Cuts are written one at a time, and each first asks for one object from every tenure, for split values' totals. Even with no load,
  it advanced 16 s in 38. We did not separate that from MinIO's own slowness. To try: name in the cut the tenures that have portions, and read several cuts ahead. `archive status` also lists all 300 workers by name.
- **A new record leader grants nothing until all 300 workers have resent**, which took 1 to 3.5 s, and 6 and 9.7 s on starved machines.
- **A node that was replaced as slow is given its groups back after 5 to 11 s**, though it is still slow. That was the 6 s.
- **A lost zone.** Commits nearly stopped for 4 s, and ran at half for 9 more. Some requests waited 8 s again when groups were handed back. The generator was at fault too, and is mended: it sent a third of the largest city to one worker, and offered only two thirds of the load after the zone's return.
- **CPU is mostly for each message.** From 200,000 to 700,000 a second, workers went from 50 cores to 71, and the store from 40 to 65, with a longer beat at the higher rate. A worker makes 1.4 to 2.7 calls to the store for each settle, so fewer, larger workers and groups should cost less.
- **A node that had been away for five minutes took three snapshots at once**, beside its old tables, and came down to its reserve of disk.
- At 700,000 a second, the busiest worker used 0.8 of a core for 12,500 rides a second, and over half of all requests for leases were redirected. A million was not tried.

Not run: 30 minutes, id expiry, a silent zone, the hot promo and the storms, and restoring the archive.

## The next run

[Where the time goes](where-the-time-goes.md) has it.
