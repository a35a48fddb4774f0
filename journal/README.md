# The journal

One entry for each design decision: the problem, the options, the figures, and what we got
wrong. An entry tells how things stood when it was written, and says when its figures are
from a busy machine. [The architecture](../docs/internals/architecture.md) is how they stand now.
Older entries use older words, which [one entry](words.md) translates.

[The bugs](bugs/README.md) have entries of their own. Commit `8ab412e4` is in the history but not in the tree: it has unfinished work on speed and scale, with entries of its own, and a fix for the collapse of `bench mixed`.

**The protocol**

- [One append commits; sealing fences](commit-protocol.md). Start here.
- [Placement](placement.md): whether keys or work should travel, against its rivals
- [No locality, the flood, and slow seconds](storms.md): what placement costs where it cannot help
- [Contended work](contention.md): ending a fight over keys by moving the work
- [A backlog on a hot key](backlogs.md): lines, loans, and keys that are named after a number
- [Collapses that feed themselves](collapses.md)
- [A slow store node gives up its roles](slow-nodes.md)
- [A store node that comes back](returning-nodes.md)
- [One budget for what clients make a worker hold](budgets.md)
- [Soft claims](soft-claims.md): one durable write for each settle, and [the fast path](fast-path.md) step by step
- [Forecasts](new-keys.md), which soft claims replaced
- [Sorted collections](collections.md): ranges with no phantoms, and queries
- [Watches](watches.md): following a query, on the leases of its keys
- [Counters](counters.md): one key that outruns one thread
- [Split values](split-values.md): escrows for plain `get` and `put`
- [Hot keys in a crowd](hot-keys-in-a-crowd.md): six loops that made 300 workers refuse work for minutes
- [A dense city stays whole](dense-values.md)
- [The hottest worker](hottest-worker.md): what limits it on many machines
- [The whole target](whole-target.md): 300 workers and 2 billion keys in three zones
- [Where the time goes](where-the-time-goes.md) in that target, phase by phase
- [The whole target on noisy hosts](whole-target-on-noisy-hosts.md): a restore at full size, four builds side by side, and what still stands in the way
- [Learned routes](learned-routes.md): skipping the hop
- [Three zones](zones.md): measuring them, and committing near
- [Early releases](early-releases.md): a handoff that waits for one commit
- [Other shapes of work](shapes.md): hot sets, keys found by reading, wide reads and large values
- [A consistent cut](consistent-cut.md), without stopping commits
- [The archive](archive.md): any second, with no pause
- [The archive's lag](archive-lag.md): stalled requests, slow buckets and dead workers
- [The two times of a cut](two-times-of-a-cut.md): its date, and until when it is whole
- [Restoring through workers](restoring-through-workers.md)
- [Checking the archive](archive-audits.md), and giving it one writer
- [A key's history](history.md), from an index that is only a shortcut
- [A mirror in PostgreSQL](mirror.md), in place of the warehouse recipe
- [Half of a transaction](half-transactions.md): keeping the layers right after the store goes back
- [A standby](standby.md): a restore that keeps following
- [Forgetting ids](id-window.md), with no trust in clocks
- [Keys that expire](expiry.md), by two clocks
- [Confirming batches](confirmed-batches.md): a killed import undoes nothing, with no clock
- [The store's time](store-time.md), from a majority of its nodes' clocks
- [Nothing is done by a time that is not known](known-time.md)
- [Events and timers](events.md): queues made of ordinary keys

**The store**

- [What it is built on](store.md), and its shape
- [Proving that a replica is of its group's history](proving-a-history.md)
- [Disks that fill](full-disks.md): refusing writes in time
- [Starting a replica whose disk may be old](start-up-rule.md)
- [Which history the placement map is of](rulings.md)
- [A clean reboot beside a dead node](deposits.md)
- [Workers as witnesses of what was committed](witnesses.md)
- [Damage that a node could not get past](damaged-disks.md), and [a shortage that was taken for damage](shortages.md)
- [A leader's death, and the length of a restart](restarts.md)
- [A store node that is up, but slow or out of reach](gray-failures.md)
- [Changing its nodes while it serves](membership.md)
- [A store that heals](healing.md), balances and splits with no operator
- [Stalls](stalls.md) at handovers, in a lost zone, and after an overload, and [their causes at speed](stalls-at-speed.md)
- [Moving slots to new groups](moving-slots.md)
- [Making it fast](store-speed.md), and [where a quorum write's time goes](quorum-write.md)
- [A commit in one round](one-round.md), and with a node down
- [A path of their own for journals](journal-path.md): two logs, paced entries, and priorities
- [Keeping its tables out of the way](pacing.md) of its log and its answers
- [A row cache and a filter](row-cache.md), so that claims do not wait for RocksDB
- [The store's share of a settle](store-cpu.md): where an append waits, warm successors, and memory
- [The store waits for memory](store-memory.md): a buffer with no index, one short lock, and ten minutes on large tables
- [The store's data path](store-data-path.md): what a wake-up costs, and doing record work once
- [The store's tail](store-tail.md): waiting for a core, fewer gateways, and work that fed an overload
- [Large tables](large-tables.md): cold lookups, room for merges, and exports
- [Generations](generations.md): rows that are written once, kept apart
- [Generations at size](generations-at-size.md): what 125 million keys on a node showed
- [Filters that shrink](shrinking-filters.md): too little memory is a slope
- [Listing keys by prefix](listing-keys.md), and [long scans](long-scans.md)
- [Importing a collection](importing-collections.md)
- [PostgreSQL as the store](postgresql-store.md)
- [Upgrading in place, and one node at a time](upgrades.md)
- [What a rolling upgrade costs, and checking one from outside](rolling-upgrades.md)
- [Serving only this release and the last](two-versions.md)
- [What changed in the builds up to `bb3b0a76`](earlier-changes.md)
- [The latest check of every promise](promise-results.md)
- [Three independent checks of `4ff888ae`](independent-checks.md): what they found, what held, and the leads that are left
- [The test suites run side by side](suites-side-by-side.md)

**The worker**

- [Rust for the system, TypeScript for its users](language.md)
- [Running workflows](function-runtime.md): a heap that is rolled back
- [What a call costs](call-cost.md): our own JSON reader, and immortal objects
- [Learned traces](traces.md): running a workflow without the interpreter
- [The same answers as Node](same-as-node.md): mending QuickJS, and comparing generated programs
- [The shell](worker-shell.md) around the engine, [its CPU and memory](worker-speed.md), [its threads and delays](worker-threads.md), and [the engine's thread and the graph](engine-thread.md)
- [One thread](one-thread.md): a worker runs everything inline until it needs more, and spaces its turns
- [From 100,000 a second towards 200,000](network-thread.md): the engine leaves the sockets, cores are dealt out, and checkpoints take turns
- [A worker's data path](data-path.md): runs on the engine's thread, keys that are packed, after-images encoded once, and why the skeleton is still far off
- [Runs that leave a full engine's thread](full-engine-thread.md): a gain for settles and a loss for hot transfers, so it was not kept
- [The optimized build](optimized-build.md) was slower than the plain one, since its nodes were killed before they wrote their profiles
- [The engine's bookkeeping for a job](bookkeeping.md): 36,500 instructions counted, a sixth of them removed, and why 8 µs is far off
- [Where the time goes on one machine](where-the-time-goes-on-one-machine.md): by stage and by thread, settings changed each second, and hot accounts that stay apart
- [What fills one machine](full-machine.md): hyperthreads, a fast path for HTTP, and small gains that did not add up
- [The last third](noisy-hosts.md): comparing settings on a noisy host, and why fewer threads did not help
- [The archive in spare time, and clients on a beat](spare-time.md)
- [Overload](overload.md): admitting by how long work takes
- [One admission controller](admission.md): fair queueing with CoDel, in place of lanes and lines
- [Overload that outlasts its cause](metastable-overload.md): five loops, and a window that closes
- [Overload in bursts](bursts.md): why a full worker admitted several times what it served
- [Admitting by room](room.md): a job starts only when every party that it needs has room
- [The engine in parts](engine-shape.md): a pipelined hot chain, streamed write-backs, and what the thread costs
- [A crowd on one machine](crowd.md)
- [Dials that feed a collapse](dial-storms.md)
- [A crowd that is late](lateness.md): two loops that make more work of lateness, and a zone's return
- [A link that is late is kept](late-links.md): the loops that made handshakes, pings and fencings of lateness
- [A silent zone, and its return](silent-zones.md)
- [The path of a failover](failover-path.md): its round trips, and whether to fence the journals
- [Hundreds of workers](hundreds-of-workers.md): an overload that did not end, what a thin worker costs, and where its waits come from
- [A failover that opens no connection](standing-connections.md): streams on a standing connection, against spare connections
- [Beats and gateways](gateways.md): how 300 thin workers stopped calling every store node
- [One beat](one-beat.md), on the wall clock: where a thin worker's settle waits
- [Packets](packets.md): what a crowd sends, and a trial of a beat that follows congestion

**What users hold**

- [The SDKs and the testbed](sdks.md)
- [Clients behind a proxy](proxies.md)
- [Names, authorities, buckets and alerts](outside-systems.md)
- [Batching in the SDKs](sdk-batching.md)
- [Clients that find every worker](every-address.md): why the name server says who they are
- [A client talks to one cluster](one-cluster.md), and when it may follow to another
- [A client for Java](java.md)
- [A Helm chart](helm.md)
- [Packages, schemas and limits](packages-and-schemas.md): npm, refusing bad arguments, and why zod was slow
- [Counters in a module](module-counters.md): telling a counter from a cache by rehearsing the run
- [State in a module](module-state.md): why own code may change none, and only packages are still rehearsed
- [Loading sandboxes at once](loading-at-once.md): why a deploy with many schemas was slow
- [Trial deploys](trial-deploys.md): why every end of a trial is a deployment, and what a comparison costs
- [What packages expect](what-packages-expect.md): seeds at load, `crypto` and `URL`, and why zod was slow again
- [Numbers that a double cannot hold](large-numbers.md)
- [TLS, tokens and settings](security.md)
- [Tokens that end, sign-on and the audit log](credentials.md)
- [Revoking a token, at no cost to a commit](revocation.md)
- [The dashboard](dashboard.md)
- [Finding failures](failures.md), and redoing them from dead letters
- [Packages and containers](packaging.md), and who may say that a cluster is new
- [The local cluster](local-cluster.md), and what 300 workers showed
- [Fewer lines](fewer-lines.md): what went, and why the goal was missed
- [A shorter manual](manual.md), and the details that left it
- [The store's real disk is a crate of its own](store-node.md)

**Checking and measuring**

- [A model check](model.md) of the lease protocol
- [Seeded simulation](simulation.md)
- [Checking the promises from outside](verify.md)
- [One judge](one-judge.md) for the simulator and `verify`, and what stays apart
- [Separate machines](separate-machines.md): power loss, partitions and scale
- [A machine that is short of CPU](starvation.md): a false alarm, and timeouts that grow
- Past runs: [the headlines](runs-headlines.md), [one machine](runs-one-machine.md), [its scenarios](runs-scenarios.md), [secured](runs-secured.md), [large tables](runs-large-tables.md), [many machines](runs-many-machines.md) and [PostgreSQL](runs-postgresql.md)
- [The limits that were argued to have no fix, checked again](limits-rechecked.md)
- [The baseline](baseline.md) that later versions are measured against
- [The load generator](load-generator.md) and its checks
- [Writing the job for PostgreSQL and Redis](peers.md)
