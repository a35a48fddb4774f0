# A shorter manual

The manual had grown to 80,900 words by `wc -w`, and 94,500 with the list of promises. Each fix had added its rarest case to a page, so a reader could not tell
the rule from its exceptions. The goal was under 60,000, for an engineer who has not read this journal.

## What we did

Shorter sentences were ruled out, since the text was already too compressed to follow. The words came from elsewhere:

| Cut | Where it is now |
|---|---|
| Flags, scenarios and faults | `--help` |
| Routes, parameters and bodies | `openapi.yaml` |
| Most metrics | The help lines of `/metrics` |
| A second or third telling, mostly in the page of commands and the runbook | The page of that subject |
| The constants of heuristics, the methods of our checkers, and rare cases whose error says what to do | Below |

That left about 57,500 words, and 71,100 with the list of promises. The list is a test matrix that tools read, so it was not touched.
To get the two together under 60,000 would have taken a fifth of what is left, which is procedures, limits and promises.

The changelog went from 3,100 words to 1,300. Its steps for releases before `bb3b0a76` joined the page on upgrading, which already had the rest of those.

We kept every page at its path, since the list of promises and this journal link to them. Merging pages would have saved only their introductions.

## Details that left the manual

These passages are as they stood at `638abec9`, which has the whole of the earlier manual. No user should need them, but somebody who changes the code may.

### What `verify` does

Every report counts the features that were used: watches, traces, split values, early releases, expiry, collections, generations, the feed, histories, the mirror, the archive, trials and the standby.
A full run fails unless each was used after its upgrade was finalized. PostgreSQL is excused generations. With a lower `--rate` or with `--worker-flags`, the counts are only shown.

**The load**

- **Lists.** A job reads some lists and appends its own number to some. Keys are hot,
  warm, newly born, long idle, or read everywhere and seldom written. Some are left
  out of the hint, or chosen by what was just read. Some jobs abort after writing.
- **Banks.** Transfers and audits. An account is deleted when it is emptied, and
  re-created by its next credit.
- **Counters.** Fees that only grow, and a budget that is spent, found empty and topped
  up. Each count, and each "nothing left", must fit the changes made before it.
- **Ids.** Jobs are sent without an id, retried, copied to three workers at once, raced
  by a cancel or a lookup, or sent under another job's id.
- **Posts**, at `--post-rate`. Each emits an event and schedules a timer, and some then abort. Each event of a commit
  must come, with one id, and never after its acknowledgement. Each timer must run once, and not early.
- **Bulk**, with `--bulk-rate`. Each job has an id, and writes two cold accounts. These are too many
  to record, so they are checked as they are answered: each write of an account must follow just one
  other, and all that were acknowledged before it was sent. Some are sent again, at once and at the end.
- **The feed**, with `--archive`. A reader keeps a copy of the keys, from an export and the change feed. No id may come twice,
  no list may skip an append, and each bank must balance at each cut. In the end the copy must equal an export.
  Keys' histories must have just its lines, with its values before and after each.
- **A mirror**, with `--mirror`, and in a full run if PostgreSQL is installed. It is killed every few seconds. Its banks must always balance, and in the end it must equal an export.
- **Trials**, with `--trials`. One trial deploy follows another, and all the jobs above take part. Code that throws, is only compared or has been stopped
  may never commit. Each id must get one outcome, and no workflow may differ from itself.
- **Watches and deadlines.** No watcher may be told less than was acknowledged before it asked, or miss the last change. No key may expire early, stay late or come back.

Requests keep going to a worker that is paused or cut off, and are still waiting when
it comes back.

**The copies**

With `--archive`, a standby of 3 store nodes and 2 workers follows from the start. Its nodes are killed, paused, cut off and rebooted while the primary has its own faults.
At the end the archive is restored to a third cluster. Then the standby is promoted, through one more fault, while the primary takes writes.

| Copy | Must |
|---|---|
| The feed's, the restore and the standby | Pass the check of the whole history, with its own keys as the final reads, and equal the primary's export |
| The restore and the standby | Give each recorded id its original outcome |
| The feed | Name no id that did not commit, and each that wrote since its last gap |
| The standby | Have each write that was acknowledged during its promotion, and say `hasEveryCommit` |

If `upgrade` is among the faults, it comes halfway through the first round. The cluster then starts on the previous
release, for which the same program stands in, and during each earlier fault a node is swapped from one to the other.

### What `bench` does

`--zones` deals the workers and the store nodes among zones, and a request's client is in the zone of its entry worker. Every connection between two zones passes through the benchmark's own threads, which hold each message for half of the round trip. The report says how long they really did. Their CPU is listed as `zone-delay`, and is counted as neither the cluster's nor the generator's. Bandwidth is not limited. With `--zone-rtt-ms 0`, connections are direct unless a zone is to be cut off. Use that for a hundred workers, whose relays may run out of descriptors.

`--images DIR` saves the store's data there once it is loaded. Each later run with the same accounts and store flags starts a new cluster from a copy, in seconds, and so from the same state, with cold caches. Keep DIR on the file system of `--dir`, so that tables are linked rather than copied, and remove it when the store's format changes.

Reading the books exports every key, so it takes longer with each run. `--answers-only` leaves that out, and the report says so. A later run without it still holds every account against all the receipts, but not those receipts against their answers.

Without `--rate`, a search finds the highest rate at p99 ≤ 10 ms, or within `--p99-ms`, and prints the whole curve. The accounts are opened once. Five-second probes double the rate and then narrow the gap to 5%, and the miss that bounds it must happen twice. The first four scenarios then make up to six runs of full length, and report the fastest that held. The others take the probes' rate as sustainable, and run at half of it.

| Scenario | What changes | Goals |
|---|---|---|
| `steady` | Nothing | The highest rate at p99 ≤ 10 ms |
| `scattered` | Every request enters at a random worker | 70% of `steady` |
| `mixed` | 30% of requests only read, three to eight accounts. All read a tariff, which is rewritten each second. | As many workflows as `steady` |
| `uniform` | Transfers between random accounts at random workers: no locality at all | |
| `skewed` | Transfers among 100,000 accounts, both drawn by Zipf's law with exponent 1.5. Over half touch the hottest account, so one worker runs nearly all. | |
| `hot-promo` | 5,000 more rides a second, at up to 40 workers, draw on one promo as well as crediting their cities. It runs out four fifths of the way through. | p99 ≤ 25 ms for them and ≤ 10 ms for the rest. The lease moves at most once a second. |
| `paused-owner` | As `hot-promo`, with reads of the promo too. Its holder is stopped for 3 s, and its lease lasts 2 s. | Nothing stale, and the promo served again within 2.5 s |
| `storm-wake` | Over 60 s the smallest cities, with 5% of all riders and drivers, go from idle to the busiest | No second's p99 over 25 ms, or over twice the worst before. Locality back within a tenth 30 s later. |
| `storm-reroute` | Over 60 s every city's entry worker changes | The same |
| `storm-flood` | Each worker goes round 336,000 accounts of its own, once a minute. Then all are dealt to other workers, so for 60 s it wants 5,600 keys a second that others hold. The warm-up lasts a whole lap. | The same |
| `overload` | Twice the sustainable rate, or `--multiple` times it, for 30 s, between stretches at half of it | Goodput of 80% of that rate, bounded memory, and normal waits within 5 s |
| `hot-key` | For 30 s one key is offered three times what it can take, or `--multiple` times: transfers into it, from cold accounts, at any worker. `--value-bytes 60000` makes its value large. | p99 ≤ 10 ms for the rides, which do not touch it. The key keeps 80% of its own peak. |
| `spikes` | For one second in five, 5,000 orders a second at any worker. Each pays two to four of ten accounts, which are new to that spike. | p99 ≤ 25 ms for them and ≤ 10 ms for the rest |
| `killed-leader` | The store node that leads most groups is killed, and stays down | Normal waits within 1 s |
| `killed-leader-and-worker` | So is a worker, at the same moment. 100 ms later its cities send to the others, as through a load balancer. | Normal waits within 1.5 s |
| `restarted-store` | That store node is asked to stop, and then started again | No second's p99 over 50 ms |
| `stalled-stores` | Two store nodes are frozen for 330 ms, ten times, while every request goes to two workers | No tenure ends |
| `slow-store` | The store node that leads most groups is frozen for 30 ms in every 60, until the run ends | After 5 s, p99 is within a quarter of what it was |
| `busy-host` | Other threads take half the machine's cores for 10 s. As root, they go ahead of the nodes. | Normal waits within 5 s of their end |
| `lost-zone-killed` | Every node of one zone is killed, and started again after a third of the run. Its clients send to the others from 100 ms after the loss until it is ready again. | Every request is answered, no other zone's worker is fenced, waits are normal within 3 s and in each 10 s from then on, and no later second's p99 is over 100 ms |
| `lost-zone-silent` | That zone is cut off instead: nothing passes, and no connection is closed | The same |
| `lost-zone-frozen` | That zone's processes are stopped with `SIGSTOP` instead | The same |
| `rolling-upgrade` | The cluster starts on the previous release. Each store node and then each worker is restarted on this one, as soon as the last is ready, and the upgrade is finalized. | No request fails, and no second's p99 is over 100 ms |
| `transfer` | A closed loop, in which one key comes from the store, from the cache, or from another worker | Latency, CPU, messages and bytes of each |

`storm` is `storm-wake` and then `storm-reroute`, and `lost-zone` is `lost-zone-killed` and then `lost-zone-silent`. `--global-promo 0.2` puts a fifth of any scenario's rides on one promo, `--cities 1` puts all in one city, `--no-learned-routes` keeps the client library from skipping the forwarding hop, and `--http` sends plain HTTP instead of the batched protocol. With fewer `--seconds`, a storm or an overload shrinks in proportion. On fewer than 16 cores so do the hot promo and the flood, unless `--hot-rate` and `--flood-rate` say otherwise.

Waits are *normal* when p99 is within 10 ms, or twice what it was until a second before the event if that is more. After a kill, the report gives the start of the first whole second that is normal, to a tenth, and the worst second after that. `hot-key` first finds the key's peak with no other traffic, unless `--key-rate` gives it.

| System | The job is | Tuning |
|---|---|---|
| `postgres-serializable` | [A stored function](../tools/bench/src/peers/postgres/settle.sql): one prepared statement and one round trip, retried at once after a conflict | Quorum commit, to either of two standbys. A city's fees are split into a row for each session. The promo is locked last. Pages have room for updates in place. The servers are [tuned](../tools/bench/src/postgres_tuning.rs) just as they are under Leaseflow. |
| `postgres-read-committed` | The same function, relying on row locks. That is right for this job, but each new job must be reasoned about afresh. | The same |
| `postgres-pipelined` | The same again, but a connection sends all the rides that are due. Their commits do not wait for a standby. One more does, and none is answered before it. | The same. No row stays locked through a sync, so a hot one hardly matters. Answers are as durable, but other readers can see a ride that no standby has. |
| `redis` | [A Lua script](../tools/bench/src/peers/redis/settle.lua), pipelined, with one `WAIT 1` for each pipeline | `appendfsync always` on all three. No snapshots, and the log is never rewritten during a run. |

PostgreSQL gets three connections for each core, or three for every four when pipelined. `--postgres-connections` and `--store-flags` try other settings, and [the journal](peers.md) has those that were tried. Use a scale of 0.2 or more: below that a city has so few promos that its hottest row sets PostgreSQL's rate.

- For a cluster that it started, the report also has each role's CPU by the names of its threads, from `/proc`: microseconds a commit, the kernel's part of those, the time spent queued for a core, context switches a commit, and how much of a core the busiest such thread used. One near 100% is the bottleneck.

### The archive and standbys

The workers share its scan, a record shard each. While anything commits, it reads a shard for a sixteenth of the time, or a quarter while there is no base at all, and so slows when the store does.

It lists what a restore needs again and again, with a pause of a thousandth of the time that this covers, and reads it with a pause of a tenth. The latest base and its log have rounds of their own. A pause is at least 2 s in a folder, and 20 s in a bucket, which bills each listing.

A busy worker compresses its uploads only on cores that nothing else wants. If that delays one by a second, it uses ordinary threads for the next minute.

With the archive off, nothing. With it on, each worker reads two objects a second, and writes two while it commits. The oldest writes four more, and reads six, beside its checks. A stored version takes about six bytes more.

- An archive may have several standbys, and only one can be promoted. The others stay closed and `following`, with a growing lag: replace them with new clusters. A drill's copy of a standby never can, nor any other copy while that standby runs. For that, it goes on rewriting one small object there after its promotion, until you delete that archive.

- A history makes a few small reads for each two minutes or each 600,000 payments that it spans, and reads the blocks that have the key. It does the same backwards for the first value, no further than the last base.
- What is not indexed yet is searched, which is normally the last two minutes at most. So is a stretch whose index is missing or damaged: **an index can slow a history, and cannot shorten it.**
- An archive from before version 26 is indexed after the upgrade, newest first. Until then a long history may time out.
- An idle cluster of up to 12 workers writes 700 small objects a day for the index, and reads each cut once. A busy worker takes up to about 100 MB while it indexes.
- A worker reads four histories at once.

### Overload

Each hot key has a queue, and so does the rest of each workflow's work. A queue takes in up to 16,384
requests, so a burst or a store's failover costs time and nothing else. If every request of
one queue has waited over 30 ms for 200 ms, and the queue is not shrinking, it is cut down to what it can
finish in 30 ms, or to 64 requests, and fewer if many queues are being cut. So is a queue that each burst leaves longer than the last.
The limit outlasts a pause of up to a second, and rises by what the queue could have finished in that time.

A request also waits, holding no keys, while a record group or a worker that it needs has no room. Requests that do not need that group or worker go past it.
A group that is far away is given more at once, and one that is full is given what it can answer in about 200 ms. If the queue for a group has grown for 300 ms
although the group is answering, requests that have waited there for over 30 ms are turned away.

Listings and lookups of leases read the store directly. A worker has one read of each kind there at a time, and

A client of your own should do the same. One that does not is slowed anyway: beyond a burst of 4,096,
and two for each request that is served, an `overloaded` answer is held back for up to a second, or
half of the request's timeout. The request itself is dropped at once. An answer that has advice is not held back.

**Slow workers are not fenced**

A worker whose renewal comes more than a quarter of its lease after the last earns four times the
excess as an allowance, up to four leases, and loses it again over twice that time. So does one that stalls
and goes on, or that another could not reach and then could. When more than one worker in
16 has an allowance, all are given it. So failover takes longer during an overload and just after: up to 10 s
rather than 2, with the default lease. A worker whose process is gone is still recovered at once.

| Part | At most |
|---|---|
| Requests from clients, with those that are still arriving | 256 MiB, each charged 2 KiB beyond its size. The last 32 MiB are for those of up to 16 KiB. |
| Jobs, forwarded ones included | 256 MiB, of which one key's may take half |
| The cache | `--cache-mib` |
| Values that jobs fetch and write, until they have run | About 32 MiB beyond that, going by the sizes that each queue's jobs have lately had. A burst whose values are much larger may first fetch a few thousand. |
| The same, for jobs that wait for a lost group or a worker that does not answer | Up to 128 MiB in all. Beyond that, they give up their values and wait without them. |
| Answers that wait for their commit | 128 MiB, and what is running |
| Commits that are not written back | New work waits at 32 MiB as journaled, and admitted work at 64 MiB. What is running then adds to that. In memory that is a few times more. New work on a record group's keys also waits while the group is owed more than it takes in a second, plus this worker's share of 4 MiB. |
| Those that wait for a record group with no majority | An equal share of 16 MiB more among the workers, and 8 MiB at most, or what had gathered in its first two seconds. Work on its keys is then turned away, and work on others goes on. At 32 MiB, so is work that was already admitted. A key of that group that is handed to another worker adds its value, once. |
| Answers that clients have not read | 256 MiB, and 64 KiB for each connection |
| Connections | 16,384, and half of the worker's descriptors. Each has a buffer of 64 KiB to read into. One that is stuck in both directions, with TLS, takes up to 256 KiB in all. |
| Readers of the feed | 16, of about 20 MiB each however large a cut is. Transactions of over 4 MiB share 96 MiB more, and take a few times that while their lines are made. |
| Exports and backups | 4, each with up to 32 pages of about 1 MiB |
| A standby's loading | 3 cuts at once. Each takes about 80 MiB, and one of over 32 MiB the names of its keys too. |
| `overloaded` answers that are held back | 131,072, about 32 MiB. Any more leave at once. |
| Messages to each other worker | 16 MiB, and as much being written |
| Each thread that may run user code, the engine's included | 32 MiB, and what the deployment takes to load |

Allow for what the allocator keeps as well. Under [a long overload with tiny caches](overload.md), on an earlier build, a worker stayed
near 130 MiB at most, and a store node between 300 and 750 MiB.

### Placement and routing

2. **[Route](../crates/engine/src/coordinator/routing.rs).** It is forwarded to the home of its hottest key, and
   with no hot key it stays where it is. Homes tell the workers that use their keys where those are, and
   that word may be stale. A forwarded job's answer brings a [routing hint](../crates/protocol/src/advice.rs),
   from which clients [learn routes](../crates/client/src/pool.rs) that skip the hop. A key that a hotter one
   [may have drawn from its own work](../crates/engine/src/placement/strays.rs) gives no hint, so that it can move back.
   A hint that proves to [fit other keys' requests too](../crates/engine/src/placement/clues.rs) is retracted.

- Cold keys follow the work. Hot keys stay, and work comes to them. A key is hot if it is often used, or as soon as two workers queue for it.
- When a job needs two hot keys, the one that fewer workers want is lent, and comes straight back.
- A key with a [backlog](../crates/engine/src/leases/contention.rs) is lent only for a much hotter one, unless it is mostly read.
- A key of 8 KiB or more stays too, however cold. A job that has gathered many keys borrows a lukewarm one, and does not leave them for it.
- If a workflow's jobs keep finding, as they run, a hot key at one other worker, the next [go there first](../crates/engine/src/placement/habits.rs).
- Hot keys that are used in ever new combinations are [coupled](../crates/engine/src/placement/coupling.rs). They gather at one worker, and are not shed for its load.
- A hot key that is seldom written gets read leases.
- A hot key [moves for good](../crates/engine/src/placement/review.rs) to a worker that clearly
  uses it most, or from a busy one to one with [clearly less to do](../crates/engine/src/placement/load.rs).
  It then stays for a while. A worker's hottest key is never shed: the others make way for it.
  A worker whose claims at some group go unanswered, or that turns work away because its write-backs do, sheds them all, but only to one that has shown that it can reach that group.
  So does one whose [commits are slow](../crates/engine/src/health/slowness.rs), to one that has shown that it is much faster.
- A cold key is [retained](../crates/engine/src/placement/retention.rs) only while that pays:
  keeping it saves a claim if it is next used here, and costs a handoff if not. That is learned
  for each role, such as "the second key of `pay`". Keys that are made in bulk,
  like ids and receipts, are released in the same after-image that makes them.

| A key is split while | |
|---|---|
| It is very hot | Over 5,000 runs a second, which `leaseflow worker --split-rate` sets, and more than the other workers have on average. They must enter at several workers, so clients are told to forget any route to its holder. |
| And that work can be done apart | Its workflows' other hot keys do not mix. If a few busy drivers each ride with any of a few promos, their city's fees stay whole, since that keeps them all at one worker. This is judged before a split, and merges nothing. |
| Or it is often lent | More than about once a second, to run beside a hotter key at another worker |
| Runs only add and subtract | Whole amounts up to 2^39, to whole numbers under 2^52. They may read the rest of the value, but not change it. To compare, return or store elsewhere a number that is added to is to read it. |
| It is seldom read | A read gathers every portion, and so waits for each worker that has one. A key that is read every second stays whole. While the archive is on, an export or a backup counts as a read, and so does adding to a portion that has been idle for an hour. |
| It is simple | It is listed in `keys`, has no deadline, and its value is at most 512 bytes |

### The store

A crowd's TLS handshakes would keep a new leader busy for seconds. So each of its workers keeps a [standing connection](../crates/store/src/net/standing.rs) to every node, and after an election
it opens only a stream on that. The stream has its own greeting, so the node checks it like a new connection. Within ten seconds each session dials for itself, at a random moment, so that commits do not share a socket for long.
A handshake costs most when a node is already late, so a crowd does not hang up for 3 s on a node that still answers its probes.

**S2. Registration.** Only a tenure that is **registered** in the replicated state is granted keys, so at its first
claim the leader logs an empty one for it. If that is slow, the client sends its own through the log. A leader unregisters one that has been idle for 2 s and has nothing in the table.
Its grants stop when that is proposed. So the next claim must follow soon: a logged claim's reply leaves out the values of free keys,
and the after-images that it brought are not sent again.

**S3. The table.** A claim sees the newest of the applied record, the after-images that it brought, and the table's grants.
If that is free, the leader grants it. A row that was read earlier is brought up to date first. A grant stays
until the group has *applied* an after-image with its token or a higher one, or has retired its taker. After 750 ms, or
sooner if the table is large, the leader **persists** it: it logs the granted record itself. While many keys with no value await their write-backs, it waits 3 s. A full table grants nothing.

A gateway passes claims on within a millisecond, but on average writes only once in each call interval. It holds a batch's replies for 1 ms at most for a slow leader. A client leaves a gateway that it [suspects](../crates/store/src/health/detector/outliers.rs) of being slow, or that has just stalled for half a second, and a gateway does the same with a leader. The claims
that were on their way are then tried directly.

- **Commits go on.** Records move about 1,500 at a time, and only requests for those wait, for
  [tens of milliseconds](moving-slots.md). If a leader dies just then,
  they wait for its election. Backups, exports and listings can run meanwhile.

### Time, events and imports

| Store | Its own clock | The bounds part while |
|---|---|---|
| Two or more store nodes, whatever `--replicas` is | The latest that most of their clocks have reached | Most workers disagree with it, or half do since it leapt, or only two nodes are in reach and those disagree |
| One store node, as in `dev` | That node's | Half of the workers or more disagree with it |
| PostgreSQL | That of the first shard's primary | The same |

- Workers on one host count as one. A host is the part of `--peer-advertise`, or else of `--peer-listen`, before the port.
- A worker whose clock alone jumps does not count as disagreeing, since it knows which clock moved.
- A worker that has left still counts for 10 s of the store's running time, or for 10 minutes if it was denying a leap of the store's clock. If it has missed an outage, a listing or an export that meets a key which expired since waits out those 10 s.
- If every clock jumps ahead at once, as in a cluster on one machine, that is believed after 30 s. Once they are put right, deadlines work as before, and a timer that got no outcome meanwhile is tried again within about a minute.
- The id window goes by the store's own clock.

- A request keeps its `tx.now` while it waits for its keys. It runs again with the present as its `tx.now` in four cases:
  - It has waited for over 30 s.
  - It uses a deadline, `ttlMs` or `afterMs`, and its time was over 100 ms old when it reached the worker that runs it, as after a pause.
  - It finds a key expired whose deadline is after its `tx.now`, as when a later request got there first. So no run finds a key gone before `tx.now` says so. The exception is after clocks that were all ahead have been put back: until the true time has caught up with them, an expired key leaves no trace of its deadline.
  - It would find a key alive and write anything, though the key's deadline passed before a listing, an export or a backup began, or before its worker joined. So no run brings back a key that a listing or an export has left out.

When events come back together, the first of them goes behind the rest, since their consumer probably failed at that one.
An event that has come back 8 times is offered alone, and so again at 16, 32 and so on. In between it comes only with others like it. So the good events of a delivery get
through even if a bad one makes their consumer crash before it has acknowledged any.

The SDKs' loops work alike, and a handler may block its thread.

- **`leaseMs` is how long one event may take**, 30 s by default. An event that takes longer may go to another consumer meanwhile, so set it above your slowest call. The loop's own lease is about 2 s longer.
- **The loop acknowledges an event within about 100 ms of going past it.** So a consumer that is killed repeats the event in hand, and those of that last moment. A handler that blocks the client's thread, as in Node or `asyncio`, also holds up the acknowledgement of any quick events of the 50 ms before it.
- **It takes about a second's work at a time:** one event at first, and then up to `max`, 10,000 by default. So slow consumers share a topic.
- **It gives out only an event that has `leaseMs` left.** It releases the events that it has not reached after about 1.5 s, and when it ends.
- **`retryIn` puts an event off**, for up to 12 hours, and the loop goes on. After `break` or an exception, the event in hand is offered again when its lease ends.

A new event has five places that it can go, and waits if the groups of all five are out. If a group is out before a split has filled it, some others may wait too, which is a known issue.

- On a slow link it keeps fewer in flight. A batch that runs out of time beside others waits for its turn again, and is still written only once. If none gets through, they go one at a time, and it gives up when one fails even so: after two timeouts, or, if the cluster may only be slow, after 8 s more for each megabyte that was in flight. While the workers say that data is still crossing to the store, it goes on, for up to 40 timeouts in a row. `restore` does the same.

- A job that is open is taken up on any cluster where it has not ended, since that may be a restored copy. Ending it on one cluster leaves it open on the others, and on a clone of its disks at other URLs. It then cancels one id, by which any later copy of that data is known to have had the job. If an id window has forgotten that, or the token may not cancel, a command that cannot tell refuses, and says what to pass. Without `--id`, it cannot run twice at once on one cluster.

- The other operations in [`request.rs`](../crates/protocol/src/request.rs) are for `leaseflow import`. `Import` writes up to 1,024 keys and 1 MiB as one transaction, under an id, and respects leases as any workflow does. During a backup or an export, one that would replace over 8 MiB of values is `Unknown` with `overloaded`, until that ends.
- A batch of an import is first answered `Held`, with a nonce, once it has its keys. It runs only if `Confirm` brings that nonce, through any worker, within the batch's timeout, or within 2 s if anything waits for it. The answer to that is the batch's, and may be `Held` again. Confirm on a second connection, so that the keys are not held while other batches cross.

### What the compiler follows and refuses

Every static form of `import` and `export` works, for `"leaseflow"`, for packages, and for local `.ts`, `.mts`, `.js`, `.mjs`, `.cjs` and `.json` files. A path may leave out its extension, name a folder with an `index` file, or say `.js` for a `.ts` file. A JSON file has a default export only, but `import *` of it has its members, as in `tsc`'s CommonJS, unless it says `with { type: "json" }`. A namespace's `.default` works with or without `esModuleInterop`. `import()` is not available.

The imports of each of your files follow its `tsconfig.json`, found as an editor finds it: `paths`, `baseUrl`, `extends` and `references` all apply. One that cannot be parsed fails the deploy. So does a missing base, if a file imports anything by name, or if a setting that is left to the base could change what it does.

As in `tsc`, these settings of the entry's project apply to every file that it imports. A referenced project and a linked package keep their own.

| Setting | Effect |
|---|---|
| `useDefineForClassFields` | As in `tsc`. If it is false, a field with no value is only a type, and the others are assigned. A field with a computed name then fails the deploy if its class is made in a loop but outside its braces, in a parameter's default or in a field's value. |
| `target` | Below `es2022`, that setting is false by default. So it is with no target, unless `module` is one of Node's, or TypeScript 6 or later is installed. Syntax is never lowered, so loops, spreads and subclasses keep their standard meaning with `es5`. |
| `verbatimModuleSyntax` | As in `tsc`: only `import type` and `export type` leave a file unloaded. Its forerunners, `preserveValueImports` and `importsNotUsedAsValues`, apply unless TypeScript 5.5 or later is installed. |
| `module` | Files always load as ES modules. If `tsc` would make CommonJS of them, a namespace has its names in that order, and an import fails the deploy if it is below code that may change what its file reads as it loads, or the reverse. `"preserve"` allows that. |
| `isolatedModules` | Without it, as in `tsc`, an import that is only for a `const enum` loads nothing. If the enum's values use other names, its file is needed, and the deploy fails if loading that changes what other files see. Unless `preserveConstEnums` is set, the deploy also fails if a module with a `const enum` is used as a whole, as by `Object.keys(all)`, `all[name]`, `export * as` or `require`, or if a `namespace` exports one. |
| `allowJs` | These settings apply to your JavaScript too. |

Types are removed one file at a time, and not checked, so re-export a type with `export type`. The [`leaseflow` package](../sdk/typescript) has the types for `tsc` to check them with, and a testbed for unit tests. `leaseflow init` sets both up.

What cannot be compiled that way fails the deploy, with its line: a namespace's `export let` or `export var`, an export of another block of the namespace that is used without the namespace's name, the same for its `export declare`, an exported destructuring in a namespace that uses its own names, an enum that uses a member with the enum's own name, a member's name with half a surrogate pair, `declare const enum`, a decorator, `export =` and `import … = require(…)`.

- Of a package's `exports`, the conditions `worker`, `browser` and `import` or `require` apply. Without those, `module` comes before `main`. If that would load a package twice where Node loads it once, that package's build is chosen as for `tsc`'s output in Node. A package's `.js` comes before a `.ts` beside it. `process.env.NODE_ENV` is `"production"`.
- In your own files, a `require` of a computed name fails the deploy. In a package it ends the run with an `exception` that cannot be caught, or fails the deploy if it is made at load. So does any other step of a search for a file in CommonJS: reading `__dirname` or `__filename`, `require.resolve` of a file that is not in the deployment, and requiring `path` or `fs` in a file that has such a search. Import that file, such as a locale, by name. If the package may do without it, pass the package to `allowAtLoad`, and the `require` only throws, as it does for Node's own modules. A TypeScript file or ES module is loaded before the file that requires it, and the deploy fails if that could change what your files do.
- CommonJS works, in strict mode, with `require` of fixed names. Its default import is `module.exports`, and any of that can be imported by name, with the value that it had once the file had run, as in Node. So read what changes later from the default import. Where `tsc` would make CommonJS of the importer, a name is read at each use instead. To export it again from there fails the deploy if its value may change after its file has loaded. But a file that was compiled from an ES module, and so sets `__esModule`, keeps its own `default` if it has one, as TypeScript's types say and bundlers do. Only an `.mjs` file gets `module.exports` even then. A name that it lacks fails the deploy. `import *` has every name, and those that the file spells out are fixed in the same way. `export *` has those that the file spells out, and fails the deploy if there are more.

### PostgreSQL and certificates

None is needed with one shard, or after a failover, a restart, a restore in place, or a restore of all the shards by the same means. Nor is one for a new URL, if it has most of
the old one's servers, or the primary is at the same IP address or has not restarted since a worker last joined. One is needed:

- If a shard's servers were made anew under their old names, by `initdb` or `pg_upgrade`, and no running worker saw it.
- If all the shards are restored to before one of them moved, or any other is restored from a disk of before then.
- If a shard is restored from a dump after its primary has restarted, no running worker saw it, and the user may not call `pg_control_system()`, as any may by default.
- For some copies of all the disks whose servers have the originals' own addresses, as in containers or behind a pooler on the same machine. Check that none is live.
- If the primaries have restarted and are then all reached through new tunnels or published ports, since they look like such copies.
- If the first worker to start after a failover knows that shard by other names and addresses than all who had joined since the one before. It needs none once one of those has joined.

| In `revoked.pem` or `ca.pem` | Nodes, commands and SDKs |
|---|---|
| `CERTIFICATE`, `X509 CERTIFICATE`, `TRUSTED CERTIFICATE` | Read it. In `ca.pem`, only the SDKs read OpenSSL's trust settings: nodes and commands refuse a file that has any. |
| A private key or its parameters, in a file that has a certificate | Pass over it. It revokes nothing. |
| A line that begins with `#`, such as one of a certificate that is commented out | Take it for a comment. |
| Other text outside the blocks | In `ca.pem`, take it for a comment. Refuse a `revoked.pem` that has any, since it could be revocations in another encoding, such as base64. |
| CRLF, a byte order mark, indents, or no last newline | Read the file as usual. The SDKs refuse UTF-16, and say so. |
| A block that begins after other text on its line | Refuse the file, and name the line. |
| Any other block, such as a CRL, `PKCS7` or `PUBLIC KEY`, or a block that is cut short | Refuse the file, and say why. |

- a request whose `Sec-Fetch-Site` or `Origin` shows that it comes from another origin, though another site may link to the dashboard;
- on an open node, a `Host` that somebody could register, and point at your machine. IP addresses, `localhost` and other names with no dot are accepted. With `--insecure` so is any name, unless the request has headers that browsers send, such as `Accept-Language`. So open such a node's dashboard by its IP address.
