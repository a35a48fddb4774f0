# The fast path, step by step

Each row is `leaseflow bench steady --scale 1` on a quiet 32-core machine, with the generator and three synced replicas on it.
CPU is µs a settle, as workers + store. [Soft claims](soft-claims.md) has the problem and the prototypes.

| Commit | Step | Offered | p99 ms | CPU | The limit |
|---|---|---|---|---|---|
| `eb77ac0` | Before | 15,000 | 7.8 to 9.8 | 300 + 700 | An entry for every batch of claims |
| `58db27c` | Soft claims, and write-backs that read nothing and share entries | 60,000 | 13.8 | 162 + 173 | |
| | | 100,000 | 65.5 | 108 + 123 | RocksDB reads on the claims' threads, 44 µs |
