# What changed in the builds up to `bb3b0a76`

These were four sections of the changelog, and are kept as they were written. Later releases have changed some of it.
[The changelog](../CHANGELOG.md) has the steps that an upgrade still needs.

## Since `09bb36ff`

It has cluster version 25. Several of its guards begin only at `leaseflow upgrade finalize`: those against copies of a cluster, wrong clocks, forks, floods of listings, and a store that goes back. [The known issues](../README.md#known-issues) have what is left.

To do when you upgrade a cluster:

- Upgrade **and finalize** a standby before its primary. Until then it crosses no gap, and does not notice that its own store has gone back.
- Leave only [certificates and their keys](../docs/operations/security.md#renew-revoke-or-replace-certificates) in each `ca.pem` and `revoked.pem`. Nodes, commands and SDKs now refuse any other block. A CRL never revoked anything: list its certificates instead.
- Upgrade the program that you restore or drill with before you finalize. Earlier releases then refuse the archive.
- **To keep your programs' tokens, give `restore` `--with-tokens`**, for a file or an archive that was stopped or promoted from. They are otherwise left out, since some may have been revoked. A standby takes none from a stopped archive, so promote it before you stop that.
- **A secured worker verifies a PostgreSQL that is not on loopback.** If its URL has no `sslmode`, set `PGSSLROOTCERT`, or add `sslmode=prefer` to go on as before.
- On PostgreSQL, start the first new worker as the role that owns the schema. It replaces the view `lagging_values`, once no report is reading that.
- The default reserve of disk grows to hold a store node's largest merge: its largest table of rewritten keys, or a file of up to 1 GiB, with its buffers and 512 MiB. See that each node has that much free, or set `--reserve-mib`.
- Before `certs retire`, issue anew to every name, the operators' too, or revoke it. `certs issue NAME` keeps that name's hosts, and `NAME=` drops them. To change the authority in one step, restart the nodes.
- With the archive on, `tokens revoke` waits for it, and ends as `unknown` while it is down.
- `stores replace` and `remove` need `--accept-zone-majority` to give one zone the majority of a group.
- The worker's systemd unit has no `/tmp`. It may write `/var/lib/leaseflow-archive`, and reads `/etc/leaseflow/worker.env`.
- Give workers 20 minutes to stop (`TimeoutStopSec`, `terminationGracePeriodSeconds`). They use that only for an archive's backlog.
- Keep the clocks of the workers and the store within 100 ms of each other. While they disagree, a run that meets a key whose deadline lies between them is `unavailable`. So are `ttlMs` and `afterMs`, if another clock might add over 2 s to them, or their own worker's over a minute.
- An S3 server must support `Range`. A standby's must also honour `If-None-Match`, and let it write below `standbys/`.
- Set the id window only at the primary. At a promotion the primary's tokens keep their names, and a standby's own of the same name becomes `NAME-standby`.
- Read a replaced primary by its feed, or restore its archive. It no longer exports.
- Give `archive start` a `--keep` until every worker is upgraded.
- `restore --to` refuses a time after the last cut, or one that a clock which went back leaves in doubt. Leave `--to` out for the latest.
- An archive's `timelines/` folder is closed to other users. Whoever restores must be the workers' user, or in the folder's group.
- `AWS_WEB_IDENTITY_TOKEN_FILE` needs `AWS_ROLE_ARN`, and `AWS_CONTAINER_CREDENTIALS_FULL_URI` its token file. `AWS_TIMEOUT` no longer bounds the transfer of an object.
- On PostgreSQL, name the primary alike in each standby's `primary_conninfo` and in the workers' URL. Otherwise that standby is asked about every commit, which takes a round trip.
- If `cab0d3a5` stored ids in quotes, each run looks under both spellings, which takes about a quarter more CPU. That ends at the first upgrade, restore or new incarnation of the store that finds none left.
- Until you finalize, two things are refused with `upgrade_pending`: a new deployment with a loop or an export that `09bb36ff` runs wrongly, and a timer under the id of one that `cab0d3a5` stored.

To do for workflows:

- Run their tests with the new program first. Writing or returning an instance with a `#private` field and no `toJSON` now throws, since it lost that field. So does an option that `tx.schedule`, `add`, `take`, `emit` or `expire` would ignore. So do private fields in a `WeakMap`, a surplus argument in a call such as `tx.get(key, 0)` or of `abort`, and most deadlines or `atMs` that are coming times in Unix seconds, which a length of 21 to 24 days and some hours after time 0 looks like. A callback that spreads its arguments into a method of `tx` must drop any surplus but an index and its array. That holds for code that is already deployed.
- At its next deploy, a package that is both imported and required is loaded once, as the build that Node would take. Try it in a testbed, since that build may need Node's modules.
- A deploy fails for a fixed length as a deadline or `atMs`, as in `tx.expire(key, 60_000)`, an unknown member of `workflow({ … })`, `export *` of JSON, a `require` of a computed name in your own files, and a required ES module whose effects would come at another time than in Node.
- Deploy again if you import CommonJS files, or if your `tsconfig.json` has `useDefineForClassFields`, `verbatimModuleSyntax`, or a target below `es2022` or none. The file from `leaseflow init` is not affected.
- Deploy again if an enum's member has `+`, `-` or `~` before a string, `**`, half a surrogate pair, a hexadecimal number above 2^53, or a name that is declared further down. It then gets `tsc`'s value, and -0 becomes 0. Remove `declare` from an enum whose members are used with `**` in another.
- A deploy fails for a parameter's decorator, and for code that `tsc` would give another meaning by your settings. `"module": "preserve"`, `"target": "es2023"` and `"isolatedModules": true` keep the meaning that it had here.
- Without `useDefineForClassFields`, a field with a computed name fails the deploy if its class is made in a loop with no braces, a parameter's default or a field's value. Add braces, or make the class in a function.
- A deploy fails for a generator of Snowflake ids, or a key that is only lodash's `uniqueId`, since those repeat. If one is harmless, allow its package or file with `allowAtLoad`.

To do for clients:

- Remove any query parameter that a call does not have, any unknown member of an id window, and any body of a rollback, a promotion, finalizing or stopping the archive. They were ignored, and are now `bad_request`.
- TypeScript refuses unknown options, surplus arguments, and instances that JSON would empty. Go refuses a struct with only unexported fields or with embedded ones of one name. Python refuses a dict with both `1` and `"1"`, and one as `ack`'s ids.
- A plain HTTP reader of `/v1/changes` must resume from its last cursor. It is broken off once its worker has not heard from the store for 10 s, or if it has not read for 5 s while all 16 places are taken.
- In an import, `expiresAtMs` below 10^12 and malformed UTF-16 are bad lines.
- `import` fails if the store may have gone back meanwhile, which on PostgreSQL includes any restart of a primary. Run it again.
- `run` without `--id` prints its id on standard error first. It exits with 4 at Ctrl-C or SIGTERM, or if it cannot print a commit.
- If you copied the recipe "Feed a warehouse" or "Undo a bad deploy", copy it again, and remove `warehouse.json`.
- During the roll, read all shares of one export from workers of one release.

Fixed in the interpreter. **These change what deployed code computes**, at each worker as it is upgraded:

- A closure made in a loop keeps its own turn's variables after a `continue`, a caught exception or an overridden `return`. It could pay the wrong party.
- Shortening a sparse array removes every item past its length, and a refused item does not lengthen one.
- A name that two files pass on to an index is no longer missing from it.
- Spreads and other copies follow getters that change their object, and a proxy's accessors are kept. Long numbers are read as Node reads them, and a loop may have two labels.
- `localeCompare` orders Chinese as Node does. It stops at the CPU limit, and throws for about 2,000 combining marks, or digits with `numeric`, in a row.
- `normalize` keeps the old Hangul vowel U+11A7 after a syllable, so a key that is made from such a text changes.
- Garbage is collected before it passes a lowered memory limit.

Lost data and wrong answers that are fixed:

- `--create` on store nodes that had lost their disks let a group go on without acknowledged writes. They now count as empty, so a majority of them waits for an operator.
- **Promotion.** A planned one loses nothing, however far the archive lags. No primary is stopped for a standby that cannot take over, and one that has seen a promotion stops, even if it cannot write its archive. An unplanned one takes about 8 s.
- **Standbys** cross a gap by the next base, and keep their primary's id window. A clean stop or a roll makes no gap. A standby or a restore whose store may have gone back, as at any restart of PostgreSQL, loads everything again, but never over a shard that clients have since written.
- **A promoted standby** loads any shard again that goes back to before its promotion ended, with its events and timers. It is closed meanwhile, and needs the old archive or `restore --abandon`.
- **The archive** is checked as a restore would find it. What is lost is written again, or shown as a gap, and `status --check` fails while it or a standby is stuck. No copy takes it over from a cluster that is writing it. Neither starting it again nor a late command shortens what it keeps.
- **A restore** fails if the archive's last cuts are missing, and finds the cuts that follow a fast clock. No waiting batch is loaded after `--abandon`, nor, once the upgrade is finalized, one that is on its way to the store. A late `--abandon` stops no later restore. `--keep-closed` fails if the store went back beneath it, or if the cluster was opened meanwhile. If `--abandon` then opens it, its events and timers no longer wait for workers to restart.
- **After the store goes back**, counters, split values, collections, events and timers are right for all later commits.
- **The store** stops no sound replica as forked, and no far leader acts on an old `go-on-without`. A replaced node erases its data only on proof that its groups have it. On PostgreSQL, no copy confirms commits for a listed standby that follows another server.
- **Clocks.** One wrong clock, or a pause, no longer destroys keys, runs timers early or shows expired keys. One that was once ahead no longer bars deadlines. An event's lease counts from its delivery.
- **Reading.** The feed keeps a collection's changes in order. Listings and `each` skip no live key. An export or a feed that was cut behind a proxy does not pass for whole. The archive's recipes give the cluster's values or fail, for which `restore` has `--keep-closed`.
- **Ids.** A request that was sent once is not marked as a replay. An id that `cab0d3a5` stored does not run again, or drop a new timer. The operator's clock does not shorten the id window.
- **Clients** change no value in silence, and read a large counter exactly. `dead-letters --deployment` leaves out a namesake's letters from before a restore.
- **Deploys** take a package's `.js` before its `.ts`, and load a package once where Node does. `import *` of JSON has its members.
- **The dashboard** keeps a request's id until you press "Use a new id", gives it to no other request, and rolls back over no deploy that it has not shown. It shows workers that have gone, a store with no majority, deadlines and dead letters.
- **A restore or an import** does not succeed without keys that the store lost beneath it.
- `restore --to` refuses a time in the first half second of a gap, as it does any later one. The message names the time to pass.
- An abort's code or message that is cut to its bound ends in a whole character. Half a surrogate pair in it becomes one U+FFFD, and not three.

Leaks that are fixed:

- No restore or promotion revives a revoked token unasked, and a restore names tokens as the new cluster does. Running nodes repeat a revocation that the store has lost.
- `certs revoke` holds however its files were saved. The commands and the SDKs heed a `revoked.pem` beside their `ca.pem`.
- Nodes heed a revoked certificate that has OpenSSL's trust settings, and `certs` gives no node a file that it cannot read. A CRL is refused, where it was ignored.

Outages that are fixed:

- **No one client stops others' payments**, or takes a worker past its memory: by stalled uploads, unread answers, idle connections, large arguments, wide reads, paging, listings, watches, the feed or an import that it never confirms. What has stalled makes way when the room is needed. Beyond 128 MiB of values at a worker, requests that wait for a lost group are `unavailable` at once.
- **Work no longer collapses** onto one worker when all of it reads one key, and an overload no longer unseats the store's leaders. A node that was replaced as slow takes its groups back gradually.
- **A store node** can be rebooted beside one whose disk hangs. Nodes that are up to about 2 s apart commit, and a move ends on busy disks. A new group starts with a majority of its nodes.
- **Deleting keys frees a full disk.** Restores, merges, snapshots and splits take no room that is not there.
- **Healing** goes on beside a group with no majority, and after an interrupted spread. It heeds a pause that was set as the store started, and uses a node that was added again.
- **A slip with certificates** stops no running node.
- **An upgrade** of PostgreSQL's tables gives way to dumps and live workers, and an earlier dump can still be restored. Two kinds of deployment of `cab0d3a5` load again.
- The image and the systemd unit can reach an archive. A request may have 256 headers, no workflow within its limits is turned away during a backup, and a range over HTTP takes what a workflow's does.
- The archive catches up on a slow link and with 300 workers. A restore outlasts a slow link, a run of 503s, and damage to what it does not need.
- A standby does not stall after a failed read, and an import stops at its first refused batch.
- Event loops keep their acknowledgements through an outage, and get events from a slow store. SDKs open the feed of a slow archive, and learn of a new certificate authority.
- Readers of the feed, and dry runs, leave a worker that is cut off.
- A store that is created again beneath a replaced primary's workers is not marked as replaced.
- An SDK's event loop goes on while an acknowledgement waits for a record group that is out.
- The SDKs heed `revoked.pem` after the program changes its directory, and take authorities in OpenSSL's `TRUSTED CERTIFICATE` form.
- In an outage, Python's `close()` waits for one timeout, however many loops are open.
- Go no longer refuses arguments for a field that `omitzero` leaves out.

Checks:

- `leaseflow verify` counts each feature that it used, and a full run fails if one went unused. A full run implies `--archive`, which restores the archive, harms and promotes a standby, and checks both and the feed against the history. That takes ten more processes, and with `--base-port` the ports after the primary's.
- `leaseflow_value_splits_total` counts the splits of plain values.
- `cluster up` and `bench` give no worker the core that takes the disk's interrupts, where it could be full for seconds.

## Since `cab0d3a5`

To do when you upgrade:

- Finish or abandon any restore first. Afterwards, restore with this release's program, into a new cluster, which runs nothing until that has ended. One that was upgraded needs `upgrade finalize` first.
- `GET /v1/backup?allow_partial=true` is now refused during a restore, like any backup. To save what has been loaded, run `restore --abandon` first.
- A backup now keeps tokens, and restoring it makes them good in the new cluster. `restore` names them: revoke any that you have revoked since the backup, or that should not reach the copy.
- A store node that runs with no replicas now gets its share by itself. To keep it empty, `stores remove` it, or give every node `--replace-after never`.
- Take any field but `key` and `value` out of the lines that you import, as with `jq -c '{key, value}'`. `import` dropped it in silence, and now refuses the line.
- If a workflow gives one timer id to different timers, give each its own id, or none, since that now throws. To run a timer early, send its own workflow and arguments. To run something else in its place, cancel its id first, and use another.
- [Stop the whole cluster once](../docs/operations/upgrading.md#from-an-earlier-release), and start the new program on the same folders or databases. `cab0d3a5` refuses them from then on.
- A new deploy fails if its top-level code draws a random number or reads the clock, since ids that were seeded so repeated in every run. Move that into `run`, or [allow it](../docs/reference/workflows.md#making-ids). What is already deployed still loads, and can be rolled back to.
- `Date.parse` and `new Date` read the texts that Node does. A few that they used to read are now `NaN`: those with a zone such as `CET`, with a comma before the fraction, or like `2026-01-15T10:00+05`. If your arguments or values have those, write the offset as `+05:00`.
- Imports now follow `tsconfig.json`, so a deploy fails if that cannot be parsed, or extends a file that is not installed.
- Use the new program for `import` and `restore`, and rebuild Rust programs that import. `Client::fence_imports` and `import_fenced` are gone, since `import` and `load` now need no fence.
- Let an export or a backup end before you revoke its token, since that now breaks it off.
- Upgrade the cluster before its clients, which now use `/v1/by-name/`. If a proxy allows or denies calls by their paths, give it rules for [those](../docs/reference/api.md#behind-a-proxy), and for `POST /v1/batch`.
- Search your workflows and their packages for `toLocale` and `localeCompare`. They dropped their arguments. Now they give what Node does, even with none, or throw: see [what works](../docs/reference/workflows.md#time-zones-and-locales). A key that was made from one gets another name. A stored deployment still loads.
- On PostgreSQL, workers must be able to log in to the standbys that their URL names, with `hot_standby = on`. If they cannot, name only the primary's service. A standby that is replaced at another address
  [counts once the URL names it](../docs/operations/postgresql.md#which-standbys-count).
- For a drill on PostgreSQL, [mark each copy, and pass `--drill`](../docs/operations/postgresql.md#drills-and-shards-that-move). Such a worker cannot take over a live shard.

New:

- [The store heals itself](../docs/operations/healing.md): it replaces a node that has been silent for five minutes, gives a new node its share, and splits large groups. See `--replace-after`, `stores pause` and `status --check`.
- A store node pauses a group for less time as it hands that over, and logs how long. A worker on a slow link gives up its hot keys even while it has large commits on their way.
- [The archive](../docs/operations/archive.md) backs a cluster up continuously, to a folder or S3. `restore ARCHIVE --to TIME` goes back to any second, and [`leaseflow changes`](../docs/reference/changes.md) feeds every commit to other systems.
- [A standby](../docs/operations/standby.md) follows a cluster's archive from another region, until `leaseflow standby promote`. Each SDK reads the change feed, and resumes by itself.
- Restores are faster. Backups keep tokens, and need only the scope `backup`.
- Later upgrades go [one node at a time](../docs/operations/upgrading.md), and can be undone until `leaseflow upgrade finalize`. `upgrade status`, `status`, `--version` and the dashboard show versions. What needs a later version is refused with `upgrade_pending`.
- Writes are refused, with the reason, once a majority's disks have under 1 GiB free (`--reserve-mib`). Reads and deletes go on. `status` and a new alert give the time until a disk is full.
- [Watches](../docs/reference/watches.md): `client.watch(name, args)` and `POST /v1/watch/{name}` follow a query's result as it changes.
- [Sorted collections](../docs/reference/collections.md): `tx.sorted(key)` reads ranges in a transaction. An export has a line with `sortKey` for each entry, so a program that reads exports must expect those once you use them.
- [Queries](../docs/reference/workflows.md#queries): `query()` defines a workflow that only reads, and stores no id.
- The testbed has `keys`, `entries` and `range`. There are [recipes](../docs/guides/recipes.md) for statements, indexes and a ledger.
- A busy worker takes about a fifth less CPU, and a hot key's rate is no longer capped by how far away the store or other workers are. `--intake-threads` is now 2 by default, where it was 1.
- A call of a workflow over plain HTTP takes less CPU, on a connection that is used for nothing else.
- A workflow's usual paths run as [learned traces](../docs/reference/traces.md), for about a tenth of the CPU, with no change to its code. `leaseflow status` shows which do, and `--traces off` turns it off.
- A very hot key that plain `get` and `put` [only add to](../docs/reference/traces.md#keys-that-are-only-added-to) is split among workers by itself, as a counter is. `worker --split-rate` says from when, and clients forget a route when told to.
- Keys can [expire](../docs/reference/workflows.md#expiry): `tx.put(key, value, { ttlMs })`, `tx.expire` and `tx.expiresAt`. Any other third argument of `tx.put`, which was ignored, now throws.
- With [`worker --zone`](../docs/operations/running.md#zones), a commit saves a round trip between zones. A store with zones adds a journal group for each, unless `--journal-groups` is given.
- A request that needs a key which is idle at another worker no longer waits for that worker to commit.
- Requests go to a value of 8 KiB or more, which no longer moves for each of them. Those with many keys, or with several hot ones, move fewer keys.
- A workflow that finds its hot keys only as it runs no longer goes on being refused after an overload.
- `Leaseflow-Trace: 1` and `worker --slow-ms` show [where a request's time went](../docs/operations/monitoring.md#where-the-time-went).
- `bench` has `--zones`, `--sync-ms`, `lost-zone` and `shapes`, and judges each 10 s. Its clients learn routes unless given `--no-learned-routes`.
- `bench rolling-upgrade` measures such an upgrade, and `verify` makes one amid its other faults.
- Workflows have `crypto.randomUUID`, `crypto.getRandomValues`, `URL`, `URLSearchParams`, `TextEncoder`, `TextDecoder` and `structuredClone`. So the usual id packages work, and validators no longer call every URL invalid.
- `paths`, `baseUrl` and `extends` in `tsconfig.json` apply to imports.
- `tokens revoke` returns once the token can do nothing, even at a worker that was suspended. A run or a read with a token no longer waits for the store to check it.
- A workflow can get [the local day and time](../docs/reference/workflows.md#time-zones-and-locales) in any zone.

Changed:

- A store node that has restarted answers `/readyz` with 200 only once it has applied what it missed. One that is stopping takes up to 3 s longer, so that the others take its groups with warm caches.
- A store node whose log hangs says so in `status`, is not ready, and is replaced like a dead one.
- An overload no longer leaves the store with a long backlog of write-backs. Work waits, or is refused, while a record group is far behind.
- The store keeps ids and keys that are written once in [generations](../docs/internals/generations.md). They take less disk, are not scanned or rewritten at a restart, and give their disk back under load. After `upgrade finalize`, each node moves its old rows there in the background, and needs room for a copy of its largest table.
- Listings hold up writes less, and `import` parses its lines on several cores.
- A busy store takes about a tenth less CPU. It gathers commits for up to 1 ms, where it waited a quarter of that.
- On a busy store node, commits wait less behind checkpoints. Linux 6.12 or later gains most.
- A store of over twelve nodes puts 96 workers or more on a beat, and a longer one than before: far fewer packets, for a few milliseconds of wait. `leaseflow store --call-interval-ms` sets it.
- A page of a listing no longer holds up its store group's writes.
- A commit takes one round trip between store nodes, where it took two. On one machine that cuts the median wait by a quarter or more.
- `cluster up` runs a cluster that is down on its own program, and no longer on the one that made it.
- Work waits less for a worker that is stopped, or has just started.
- `tx.schedule` throws if its id was used with another workflow or other arguments, where it set no timer and said nothing. A true repeat still changes nothing, and a dry run no longer lists it. A client's run under the id of another, waiting timer gets `id_reused`. An id whose timer `cab0d3a5` set is checked only once that has run.
- Workflows follow Node in what the standard leaves open: the order of `sort` for a comparator that never returns 0, which texts `Date.parse` reads, the zone's name in a date's `toString()`, and the last digits of `toString(36)` for a fraction or a number past 2^53. Check any key that you make from one of those.
- PostgreSQL URLs take [libpq's modes, parameters and variables](../docs/operations/postgresql.md#urls-and-tls), client certificates among them. A server that offers TLS gets it unless `sslmode=disable`, and `require` with no file trusts the system's authorities.
  A worker that starts exits on a bad certificate or a missing password, and says why.

Fixed:

- Clients that learn routes no longer bring a global hot key's holder the work of every other hot key that it is used with.
- `bench` no longer says that a recovery goal was met when the p99 before the fault was infinite.
- With one store node dead, a clean reboot of another stopped the store until `go-on-without`. Its running peer now vouches for its disk, and must be up at its next start.
- One broken link between two zones failed their work for as long as it lasted. Groups are now led from the third.
- A store node that was replaced while it was down erased its replicas unseen, though it might have had the only copy of a write. It now compares them first. Any node frees what it gave up within seconds, with no restart.
- Date packages that caught the lack of `Intl` gave a wrong time, or none, for a named time zone. In a new deploy that is an exception.
- A whole number that was imported as `100.00` or `1e2` is a counter. Imports, settings and certificates may have a byte order mark, or be in UTF-16. `import` says when it is given CSV, a JSON array or a compressed file, and a bad setting names its file and line.
- One machine's clock could run timers early and shrink the id window, if it had a worker and the store's meta leader. [The store's time](../docs/reference/events.md#the-stores-time) now comes from a majority of its nodes.
- zod 4.7 cost a call over 200 µs, and now costs about 15.
- A batch of an `import` or a `restore` that had been killed could undo a later write. None can now, whatever any clock says, and an import stops at once at Ctrl-C. They keep 16 batches in flight for each URL, and 32.
- One store node that was put back with its marker could make every node set its data aside. A replica whose log is contradicted now stops and keeps its data, until you
  [choose a history](../docs/operations/runbook.md#a-group-has-had-two-histories). Damaged data is set aside only once the other nodes have every write, and such a folder can be put back as it is.
- Writes that were lost with a leader that was put back with its memory could go unnoticed, after its group had trimmed its log and held an election.
- A slow read of a store node's log could be taken for corruption, and stop a sound node.
- A store node that is put back with its marker no longer loses writes while a worker that saw them is running. Its groups wait for the node that has them, and `status` names it.
- The dashboard and `status` show a hot counter that is split, with the uses of all its shares. `cluster down` removes its marker folders. Many listings at once hold up payments less.
- Python: `AsyncClient` no longer slows down and fails when tens of thousands of calls start together. Under gevent, `Client` no longer breaks Django or `asyncio.run`.
- The commands and the Rust client work through a proxy that passes no `Upgrade`. Idle connections last 20 minutes, which outlasts common load balancers, and answers have `Cache-Control: no-store`.
- Through a proxy that tidies paths, a client could read another key, cancel another id or revoke another token. A name that could be rewritten now goes in the query, and a call that was changed on its way is refused.
- `Idempotency-Key: "order-17"`, as the IETF spells it, was another id than `order-17`, and so could pay twice. They are now one id wherever an id is given, and `tx.id` has no quotes.
- In workflows, `==` was false for equal strings if one was joined from a long piece, and a default parameter did not share variables with the body. A negative BigInt compared wrongly with a negative number, `{ ..."text" }` was empty, and `RegExp.$1` was `undefined`. A regular expression such as `/^.+$/` passed the memory limit on a long argument.
- A copy of a PostgreSQL standby confirmed commits in its place, and a failover could lose them.
- Workers use a PostgreSQL whose list of standbys has the primary too, whose certificate is self-signed or has only a common name, or whose URL says `channel_binding=require`.
- A silent address no longer hides a name's others.
- `tokens create` refuses a scope such as `run:pay*`, which matched nothing. A token that has one is as it was.
- A lookup of an id at a worker that cannot check its token is `unknown`, as in any other outage, and not `refused`.
- A worker that is cut off while it is idle fails `/readyz`, and so does a secured one that cannot check tokens.
- Several readers can [share out one export](../docs/reference/api.md), with `GET /v1/export?share=`.
- The TypeScript `Client` throws if it is given addresses in place of its options, where it used the default address. Pass `{ urls }`.

## Since `7d5cfc5`

Only fixes. Each has [its story](bugs/README.md), and another page lists [what is still open](../docs/known-issues.md).
**The store's format (now 19), PostgreSQL's schema (13) and the protocol between workers (13) have changed**, so back up, and restore into a
new cluster. Old backups restore, but the old program cannot restore a new one that has timers. `import` and `restore` need a cluster of their own version.

Changed:

- **On PostgreSQL, the workers' user needs `grant pg_read_all_stats`**, and is refused without it.
- A PostgreSQL dump that was made with `--inserts` must be restored with `--single-transaction`.
- On PostgreSQL, each standby needs a name of its own. A `synchronous_standby_names` with too few besides the primary's is refused.
  A standby that has connected again counts only once its old connection has gone, so commits may wait for `wal_sender_timeout` if the other is down.
- Workers start afresh, and leave their requests `unknown`, after a reboot of most of a group's nodes, and after any restart or failover of a PostgreSQL
  primary. Nothing is served until every group or shard answers, and tenure numbers jump by 10,000.
  They may also do so needlessly, with nothing lost, when faults strike while a `stores` command moves replicas.
- **Commits take [about 60% longer](bugs/costs.md)**, and twice as long between distant store nodes. With more than one replica, each answer waits for
  [a second round](bugs/new-follower-forgets-a-commit.md#cost) of messages and syncs.
- **Every call with a token [asks the store first](bugs/new-suspended-node-trusts-a-revoked-token.md#cost)**, and a run or a read again once it has its keys. Each time takes a round trip or two, within the call's timeout.
  So a worker that is far from the store carries fewer such calls: about a third as many batched reads at 20 ms. While the store stutters, some are answered `overloaded`.
  If it is silent, a call waits for half a second and goes on, unless it changes tokens, code or the id window.
- **Imports and restores [are slower](bugs/new-paused-worker-writes-a-late-batch.md#cost).** A million keys took 7.6 s to import in place of 4.1, with a token on a crowded machine, and a distant store costs more.
  Each batch asks the meta group for the time, before it takes its keys and again when it has them. So it waits while that group is out, and may hold up other work at its worker.
- With several PostgreSQL shards, a worker has one more connection to each, and asks them all before each commit. A new cluster's tenures begin at 10,002.
- To restore only some PostgreSQL shards to other servers, [start one worker with `--confirm-shards`](../docs/operations/postgresql.md#drills-and-shards-that-move).
- A store of one replica, as in `leaseflow dev`, syncs twice for each commit, so that it can always tell damage from a torn write.
- On Kubernetes, an `apply` no longer restarts store pods, which stopped the store if one was down. [Restart them yourself](../docs/operations/containers.md#how-store-nodes-restart).
- A deploy fails for TypeScript that cannot be compiled faithfully, such as a namespace's `export let`, and for an `export *` from CommonJS that would leave names out.
- A workflow that sets a timer claims that timer's id, even one that is made up, and so runs twice inside the worker. A backup counts those among its ids.
- `tx.schedule` with `id: tx.id` throws a `TypeError`, unless that id has been scheduled already. It used to commit, and the timer never ran.
- Events that are offered again may come in a new order, and after eight deliveries one at a time. After a restore, those that were leased are offered at once.
- `restore` refuses any cluster that has been used. `cluster up` and `down` refuse a copy of a cluster's folder, and `up` will not grow one replica to three nodes.
- `each` goes back to its first key, and replays those that are done, if the store may have gone back since it stopped.
- Exports, backups and dead letters are refused over HTTP/1.0, where one that was cut short looked whole.
- A node with `--insecure` answers a browser only at an IP address, `localhost` or a name with no dot.
- The SDKs, like the commands, send a token only to `https://` URLs.
- The SDKs refuse what they used to take for something else: an id, key or topic that is not a string, one id in place of a list in Python's `ack`,
  arguments that JSON would turn into `null` or `{}` in TypeScript, and a string that is not UTF-8 in Go.

Lost data and wrong answers that are fixed:

- A power cut while a log reused a file, or was being compacted, could make healthy store nodes set their data aside.
- After `go-on-without`, a store that was created again, or a restore of disks or of PostgreSQL, running workers shared tenures and keys, or hung.
- After a store was created again under its old id, one added node that came back with its old disk made the new nodes erase their data, or set it aside.
- After one PostgreSQL shard was restored, workers that could reach it still answered from their caches for a second. If it was restored to other servers, workers
  that named the old ones took the cluster back, at once or at the next failover.
- A drill's worker that was given the URL of one live PostgreSQL shard stopped the live cluster, and lost its last commits. It is now refused.
- `id-window` and `status` said that ids are kept for ever, and that nothing is deployed, if their worker had yet to join. `restore` could then replace a window.
  `id-window` also gave an old answer if its worker had lost the store.
- A damaged log was cut short in silence, which with one replica lost acknowledged commits. Tables were deleted for a missing file or a damaged manifest.
- A node could read, or rewrite, an entry of one of its logs as that of the other. A new cluster with more nodes than replicas then set healthy data aside.
- The only replica still cut a damaged last commit off its log if that log's `extents` file was lost, damaged or old. It now refuses to start, as it does if an older log file has lost whole batches.
- Removed store nodes that booted from old images went on serving after they had heard of the move. A node with an old disk and an equally old marker was not caught.
- Such a node was still missed if its process resumed, or the peer that knew better was late or could not lead. Entries of two histories could pass for the same, and replicas then differed in silence.
- It also lost writes if that peer was behind a wrong MTU or a slow link, or answered and then fell silent. Nothing said so if that peer had restarted, or was sent a snapshot.
- The same held if that peer lost power just after the answer. A majority of replicas now save each commit before it is answered.
- A leader that was put back, and still leads, now notices a loss even if it has dropped that part of its log.
- Late news of a node's old disk could undo `go-on-without`. A disk that its own marker shows to be old in some group now waits for its peers in every group.
- A node that crashed as it dropped uncommitted entries took its disk for an old one, and waited for peers that were down.
- A group that `stores spread` added lost keys of any age if it went on from a replica that was only behind. A parent that went back could serve old values, pass over its child's journals, or lose later writes at the next spread.
- While a group was out, a new worker could not reach the groups that `stores spread` had split from it.
- While a group of a split shard was out, a dead worker's keys in that shard's other groups waited too.
- While any record group was out, a key on which a dead worker had a read lease could not be written.
- `stores spread` was refused after a command that was to bring a removed node back had been stopped.
- `stores spread` put groups on nodes that had been removed, and two `stores` commands with opposed aims both succeeded.
- A `stores` command that was slow to begin could refill nodes that another had removed meanwhile.
- The Go SDK took a proxy's 404 with the code `not_found` for a commit, TypeScript for a refusal, and Python lost the run's id. All three took it for a key with no value, or an id with no outcome.
- `tokens revoke`, `export` and `dead-letters` took a proxy's 200 for a success.
- On PostgreSQL, commits that no standby had were acknowledged just after `synchronous_standby_names` was put back.
- On PostgreSQL, a commit that only a copy of the primary had, under the primary's own name, was acknowledged, and a failover lost it. Standbys that shared a name counted twice.
- Workers served a PostgreSQL restore in which a table's load, or a row's, had failed, and said that keys had no value.
- With an id window, an id that a client ran while its timer was waiting took effect again when the timer came due.
- The TypeScript SDK sent every run with `{ id: null }` under the one id "null", so only the first took effect. It ignored an id that was passed in the place of the options, so a retry ran again.
- A batch of a failed `import`, or a `deploy`, `rollback` or `id-window` that a network delivered late, could undo something newer.
- So could a batch of an `import` that had failed while its worker was paused or suspended. Such an import may now take one more timeout to end.
- A command whose URLs were of two clusters did part of its work in each. `backup - >> FILE` added to an older backup, and that one was restored. Both are now refused.
- `each` skipped keys after a restore, and did them twice after a run on another cluster.
- A backup of a new cluster, taken before its restore, replaced the whole backup. One with no data, or with under a tenth of the keys, now fails rather than replace it. To tell, `backup` reads the old file.
- `restore` could overwrite a live cluster, keep later ids, or run timers too soon. Some backups passed `--check` and could not be restored.
- `restore` could replace code that was deployed just as it sent its own.
- An event that was acknowledged while `restore` had yet to load it was delivered afterwards.
- A backup that was taken during a restore had only part of the data, and could replace a whole one. It is now refused until that has ended, or is given up with `restore --abandon`.
- `backup` to a link or a pipe wrote nothing there. It and other commands exited with 0 when standard output was closed.
- `cluster up` on a copy changed the original, and `dev --dir X` deleted `X/draft`.
- `import *` from CommonJS, string enums, tagged templates and dates with offsets could give wrong values.
- A namespace missed assignments to its `export const`, and imports from CommonJS saw changes that they do not in Node. To import a name that it lacks now fails the deploy.
- `each` with `--id` skipped new keys, if it had been stopped in this folder and finished from another.
- Old code could commit after `deploy` had returned, and `keys --start` could miss an acknowledged write.
- A read of counters was aborted for good if departed workers had left many escrows.
- A fast clock put off a timer with an `atMs`. A slow one gave an event to two consumers at once.
- A dead letter that was discarded or redone just after it was made could come back.

Outages, crashes and security holes that are fixed:

- A PostgreSQL shard that was restored from a later backup, or from a drill's copy, stopped the cluster until the other primaries restarted.
- During a parallel `pg_restore --data-only`, workers said that keys had no value, and made the restore fail.
- A `verify --postgres` that was killed left its servers' shared memory behind.
- A worker that was paused in a succession, across a restore of the first PostgreSQL shard, could stop another shard's write-backs until a primary restarted.
- A store node serves on while it may start no more threads. It opens each table with one thread, so a large node starts more slowly.
- Workers that can renew but not commit, as with a wrong MTU, give up their keys after five leases, even if they are most of the cluster. They no longer vote a healthy worker out of reach, but do vote out one that they cannot dial.
- `each` keeps its place when it is killed twice at one page, and a named job seldom has to list its keys again before it ends.
- After a reboot of every machine, one bad sector in a table kept the whole store down, even if the other nodes had every write.
- A store leader that had once lost its disk could stop serving, and not be replaced, when a peer came back with a vote that it had forgotten.
- The store stayed down after a long loss of its majority. Clients could take the descriptors that a node needed for its peers.
- A large commit, journal or deployment was sent over a slow link again and again, for ever.
- So was a quiet worker's claim of large values, if they took over 2 s to cross, and its request never ran.
- Such messages could get one store leader after another replaced, and begin again each time. A leader that was given time for them kept it, for up to ten minutes, though most workers could not reach it.
- While one record group had no majority, every worker soon stopped serving every key, and the nodes with the journals took ten times the backlog in memory.
- Every topic and timer waited for such a group too. So did the last events of a worker that died meanwhile, and afterwards the backlog gauges were off.
- After `stores spread`, such a group held up the keys, events and timers of all the groups that were split from the same one.
- `stores spread` waited for a node whose log hung, and did not name it. It now refuses such a node, or names it if it has already begun.
- A store leader whose log hung held up any `stores` command that moved its group, even its own replacement. It now gives way after about 3 s.
- On a full link, groups that only seemed to be out had their writes journaled again and again, so that a journal grew tenfold.
- Repeated requests for a read lease could keep a slow worker's journal behind for ever, so that it ran nothing.
- Key names that shared a hash, arguments with many member names, and timers with slow `keys` or large results could each stop or fence every worker.
- A journal entry that was too large for the store would have been sent for ever. The worker now starts a new tenure.
- A request that was kept waiting could act long after its token was revoked. A connection outlived its certificate, and `--insecure` allowed DNS rebinding.
- A revoked token still worked at a node that had been suspended.
- A call with a node's certificate that had been forwarded could run after that was revoked.
- Over a slow link, `backup`, `export` and `import` ran out of time though they were making progress, and a large deployment was sent many times over.
  `import` and `restore` also failed if their link slowed abruptly. They now take longer to give up on a cluster that has gone silent: about five minutes, with three workers.
- `verify` could take a paused node for one that had crashed, if its shell exited. In a script's background, it could fail to kill a PostgreSQL server that had just started.
- At SIGTERM a worker dropped the answers that it had yet to send, so commits were left `unknown`. It now waits up to 3 s for them.
- Commands such as `keys` and `deploy` could wait for `--timeout-ms` at each worker in turn. It now covers them all, and a read goes past a frozen worker within it.
- A log that a leader had kept for a snapshot went on using the disk after the load had ended.
- A store node's log grew with every large write until a restart, crashes leaked log files, and a flipped bit in a header kept a node out for good.
- RocksDB's `LOG` files grew with every flush and merge until a restart. They now have only warnings and errors.
- An event that was never acknowledged starved its topic, and a `receive` whose caller had hung up left its events leased.
- The SDKs hung up on events that took over a second to arrive, which then stayed leased, so a consumer on a slow link got none for minutes.
- A timer with more than its workflow's `argumentsBytes` was set, and never ran. `tx.schedule` now throws a `TypeError`.
- A timer that needed over 2 s never ran. Scheduling an id that had an outcome ran until the timeout.
- If the oldest worker could not load the code, the last events and timers of a worker that died were never delivered.
- A slow worker took minutes over a flood of timers, and its clients' requests timed out behind them. A long backlog's gauge counted some messages twice.
- Two dead store nodes could not be replaced, and `stores` commands waited for ever on a list of only the live ones.
- A dead node whose name was slow to look up stopped the others. A leader that lost large packets, or that workers could not reach while a replica was down, was kept.
- While the name server was down, nodes that have names could make no new connections, and so elect no leader. They are now dialled where they last were.
- A worker that could not commit, as with a wrong MTU on its own link, took keys again after each fence, and so stalled all the others.
- A link between workers that was only slow was taken for broken, and requests without ids that had crossed it ended as `unknown`. One that is really broken may now be got round later.
- A worker kept its hot keys though it could not load the code, was cut off from one shard, was on a slow link, or was out of most others' reach while one link flapped.
- A worker that was cut off from one shard, and had only cached keys to write there, kept its hot keys and refused their requests as `unavailable`.
- A deploy at a worker that had not loaded the current code said that the store did not answer.
- An accepted deployment could be too slow to load again. On PostgreSQL, several large ones could leave the cluster down for good.
- With `--log-console`, one that logged a very large or deep value at its top level was accepted, and never loaded.
- A new cluster's workers warned that the store may have gone back.
- A starting worker could exit for a standby's refusal, or for another cluster at one of its addresses. A second store node with a live one's index acted as it, or made it doubt its own disk.
- On PostgreSQL with `standard_conforming_strings` off, a new cluster never started.
- A PostgreSQL publication `for all tables` stopped every commit.
- A child of uWSGI hung as it exited, if Python's blocking client had looked up a name before the fork.
- The Rust client could report a step of a restore that may have run as refused, and hung if it outlived its runtime.
- A caller at a peer port could make a node keep a frame of any length before it had said who it was.
- One absurd frame at a peer port, or in a peer's answer, could stop every store node for good, fill a leader's memory, or crash a worker.
- A deeply nested frame crashed a worker, and an enum with computed members crashed the compiler.
- `backup`, `export` and listings waited for ever on a frozen worker, and a `restore` could not go on after its id window.
- Forgotten ids kept their disk on an idle store. Some ids were never forgotten, and others late after a window was enlarged.
- A burst that was too long for its timeout timed out in the queue, or, with large writes on a slow link, in the journal. It is now answered `overloaded`, but for [a few on a link that slows down](../docs/known-issues.md). Fewer large writes of such a burst commit in time.
- Python's consumers ignored a cancel, its blocking client hung under uWSGI, and at exit it could raise a bare `RuntimeError`. TypeScript and Go hung on a proxy's 101.
- `status` called store nodes ready while they were too far apart to commit. It now says `cannot commit`, and why.

## Since `eb77ac0`

For those who ran it from the source. **The store's format and the protocols between nodes have changed**, so
back up, and restore into a new cluster.

Changed:

- `leaseflow deploy` refuses to drop a workflow without `--allow-removing`, and records who deployed and why.
- `leaseflow id-window` asks first, so a script must pass `--yes`.
- `cluster.json` also keeps the plan that the cluster was made from, so stop a local cluster with the program that started it.
- `leaseflow status` gets the store nodes from the worker, so a token is enough to see them. In its JSON they are as in `/v1/overview`, and `/v1/status` has no `store_addresses`.
- The SDKs batch their calls and learn routes, and Python's blocking client starts a thread. The batched protocol is at version 4.
- An SDK's `AbortedError` has the run's id, and the testbed gives every run one, as a client does.
- `stores spread` fills several groups at once, and `verify --seconds` ends on time unless faults are named.
- A workflow waits for one durable write, even when its keys are new.
- `cluster up` gives workers cores of their own when they fill a large machine, with the new flag `--cores`.
- A worker does everything on one thread until it needs more, and a store's leader caches rows.
- Every store replica keeps a filter of its keys, so a failover under load is short. A node that has restarted leads again only once it has
  scanned its tables, at about 2 s for each million keys in a group.
- A store leader that is slow or out of reach is replaced, and `status` names it, as it does a broken link between workers.
- A flood on one key no longer makes other keys' requests wait behind it, and workers back off on a congested network.
- A number that a workflow would round is refused, in arguments and in imports.
- Metrics are renamed, as in `leaseflow_NAME_total`: `shares` is now `read_leases`, `recalls` is `revocations`, `portions` is `escrows`,
  `rehearsals` is `reconnaissance_runs`, `rallies` is `escalations`, `setbacks` is `restarts`, `asks` is `lease_requests`, and
  `facts_written_back` is `records_written_back`. There are new ones for versions, deployments, each workflow's latency, backlogs, disks and certificates.
- The systemd units are in `packaging/systemd`, and find the program in `/usr/bin` or `/usr/local/bin`.

Fixed:

- With hundreds of workers, or in a spike on new keys, a contended key could go round the workers for seconds with little work done.
- Healthy workers could be fenced while a store's new leader worked through its backlog.
- A request with no id that was lost in a broken link between workers waited out its whole timeout.
- A timer that came later than the id window is long was dropped. It now runs.
- Scheduling an id that `tx.schedule` had made up, a second time, replaced the first timer.
- A timer was silently dropped if its own id had the form of a made-up one.
- Two deploys at once could drop a workflow without `--allow-removing`.
- With TLS, a store node on few cores took many seconds to wake from a pause.
- `export --prefix` read every key, `status` forgot a killed worker at once, and `failures` did not say how many it left out.
- An event could get a new id when it was restored from a backup.
- `leaseflow backup -` wrote a file named `-`, and `sslmode=verify-full` was called invalid.
- A store node that was only short of descriptors or memory could set its data aside as damaged.
- An expired id was not always refused while another copy of its request was in flight.
- Some fractions could be written and then not read.
- A slow follower could keep its leader from trimming the log, and a long log made restarts slow.
- On PostgreSQL, a zero character in one value broke every report.
- `status`, the dashboard and the metrics listed Leaseflow's own keys, such as a topic's index, among the hot keys.
- Jest could not load the TypeScript SDK.
- An SDK call with a key of 64 KiB or more ended as `unknown`, and not as `too_large`.
- `abort` given an object said `[object Object]`.
