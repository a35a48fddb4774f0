# The store's real disk is a crate of its own

**The problem.** The store's simulation linked RocksDB and raft-engine, which it never calls. RocksDB is most of a cold build, and each set of
features builds it again, so the advice was to build the whole workspace for any test of the store. Nothing stopped the store's logic from
reaching past its `Disk` and `Table` traits either.

**What was done.** `leaseflow-store-node` has the process (`node`), the data folder, the logs and the RocksDB tables. `leaseflow-store` keeps replication,
the guards, the client, generations and the simulation. Replicas already called their disk through `dyn Disk` and `dyn Table`, so a commit makes no
new call. The names that the new crate needs are in one module, `parts`.

**What was harder than planned.**

- About 100 names had to be exported, and with the types in their signatures about 150 more items became `pub`. Most are fields whose names say
  all, so the store no longer asks for a comment on every public item.
- The tests of replicas on real tables reach into the state machine's locks. A dev-dependency from the store back to the new crate does not help,
  since a crate's unit tests see other types than its dependents do. They moved, and use five methods behind the feature `testing`.
- The tests of entries' versions opened a real folder only to get a table. They stayed, and use the simulated disk.

**Not done.** `Supervisor::run_once` builds a replica's `Context` field by field, which is why most of `parts` is public. A constructor in the store
would hide those. It belongs with giving forks, deposits and failover types of their own.
