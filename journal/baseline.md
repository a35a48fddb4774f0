# The baseline

Commit `d4bd2ee`, tagged `baseline`, is the first whole version. Later ones are measured against it.
It has the real architecture and no tuning. Every replica reads and writes RocksDB for each fact,
and a request crosses four threads in a worker. It already has loans and read leases, but no counters.

The figures are from an idle 32-core AMD EPYC virtual machine, with 4 workers, 3 store nodes and the
generator on it. Its fdatasync took 0.15 ms at p50. The books balanced in every run. The store did not
yet report its CPU; a profile at 60,000 a second gave it 46% of the machine.

`leaseflow bench steady --workers 4 --scale 0.02 --seconds 8 --warm-up 2 --rate RATE`, three runs:

| Settles a second | p50 ms | p99 ms | Workers' CPU, µs each |
|---|---|---|---|
| 10,000 | 5.8, 6.5, 6.8 | 11.3, 12.6, 14.2 | 431, 442, 438 |
| 30,000 | 10.2, 11.6, 13.1 | 21.8, 23.6, 26.1 | 211, 210, 208 |
| 60,000 | 23.7, 31.1, 28.0 | 90.1, 86.5, 84.0 | 117, 119, 116 |

So it carries the 30,000 a second that we expected, and twice that, but not at a p99 of 10 ms. It held
that at 4,000, in one run. A run of 20 s at 30,000, on a noisier host, had a p99 of 54 ms. With 8 workers
it fell behind at 60,000. No run was long enough to include much compaction.

`leaseflow bench transfer --workers 4`, one run, one request at a time:

| The key is | p50 ms | p99 ms | Claims | Appends | Messages between workers |
|---|---|---|---|---|---|
| Cached here | 1.69 | 2.81 | 0 | 1 | 0 |
| Claimed from the store | 3.12 | 4.25 | 1 | 1 | 0 |
| Held by another worker | 4.83 | 6.62 | 1 | 2 | 2, of 129 bytes together |

A lease move over TCP is therefore dearer than a read from the store, not cheaper. The asker must first
learn the holder from the store, and the grant must wait for the holder's append. Affinity pays by
avoiding moves, and by letting a hot key's workflows share appends.
