# Checking the promises from outside

The simulator runs the engine and the state machines. It does not run the sockets, the
threads, the disks or the HTTP layer, and a user cannot take its word for anything.
`leaseflow verify` checks the real processes, using only what a client can see.
`docs/promises.md` says how to use it. This is why it is built as it is.

All figures are from one 32-core machine that was very busy with other work (load
average 60 to 180). They show what happened, not how fast Leaseflow is.

## Choices

**Lists that keep only their tail.** Elle's list-append reads whole lists, so it must
retire a key after a few dozen appends. That would never let a key get hot, and hot keys
are where placement, loans and read leases act. Here a value is a length and the last 8
elements, and an append reports what it read. Each acknowledged append then pins its own
position, and the checker rebuilds a list of any length. The price is a blind spot when
more than 8 appends in a row to one key go unanswered.

**Outcomes that name their job.** A result, or an abort's message, holds the job's number
and all that it read. So a replay, a lookup and an `id_reused` answer can be checked
alike, and the id workload is just the other workloads sent in harder ways.

**One pass, in any order.** Each call is cut down to a few words as it is read, and real
time is a chain of moments rather than an edge for each pair of jobs. A history of 513,447
lines (200 MB) was checked in 3.8 s and 148 MB. By extrapolation, an hour at the default
rate is 3.6 GB, a little over a minute, and 2.7 GB of memory. No hour has been run yet.

**Proxies, not firewall rules or namespaces**, which need root. A cut holds bytes and
delivers them on healing, which also gives very late messages for free.

**A fault lasts until the others have taken over**, and then until its time is up. With a
fixed 3 s, a slow machine would heal before anything had happened, and pass.

## Does it catch anything?

Bugs were planted in a scratch build, at 400 jobs a second.

| Planted bug | Fault | Caught |
|---|---|---|
| A starting replica votes at once | `stale-beside-empty`, `stale-beside-old` | 2 runs of 2, with 42 and 128 lost writes |
| One id in a hundred is not stored | `kill-worker` | 1 of 1 |
| Answers do not wait for the append | `worker-from-store` | 1 of 1 |
| The same | `kill-worker` | **0 of 1** |
| Reads do not wait for an append | `worker-from-store` | 1 of 1 |
| The same | `pause-worker` | **0 of 1** |
| A sealed journal takes appends, but still says it is sealed | `pause-worker`, `worker-from-store` | **0 of 3** |
| The same | `stale-holder`, three times a run | 4 of 6 |

The wrong guess was that pausing a holder past its lease tests the fence. It does not:
the worker wakes, hears from the roster that its tenure is over, and stops before it
appends anything. The obvious test of promise 3 passed with the fence removed. So
`stale-holder` was built, in steps:

| The holder... | Caught |
|---|---|
| wakes deaf to the roster's leader and to other workers | 1 of 3 single faults |
| and has appends held back from before the pause | 2 of 6 |
| and hears nothing at all for 1.5 s | 0 of 5 |
| the same, with no appends held back | 1 of 6 |
| and requests wait 10 s rather than 5 | 2 of 4 runs of three faults |
| and stops hearing other workers before the pause | 4 of 6 runs of three faults |

These samples are too small to rank the steps. The last one's reasoning is that a worker
stops at its first `sealed` reply, so only its first appends matter, and those were likely
spent on handoffs. The fault still misses when one store node leads both the roster and the
holder's journal. The simulator and the scripted tests remain the sure guard of the fence.

## What it found

No broken promise so far, in runs of every fault on 3 store nodes and on 5, with pauses
of 60 s, and with a 250 ms lease and no cache. The longest run was 270 s.

- **`Node::kill` returned too early.** It waited for the node's lock, which a dying process
  gives up before its ports and its folder. On a starved machine the restart then failed
  with "in use". It now waits for the process itself.
- **A contended backlog drains slowly.** After a full restart of 3 s at 1,000 jobs a second,
  the first 1.5 s of service decided about 100 jobs, against 800 a second before, and the
  last job ended 9 s after the workers were back. Not yet explained.
- **A long store outage can end every tenure.** All four workers were fenced as the store came
  back from `stale-beside-old`. The likely cause is that a worker whose journal is stalled
  stops renewing, and the roster was back before the journals. Safe, but it costs every cache.
- **In the checker**: a job that lost the race for its id was given the winner's time of
  answer, and so seemed to end before it began. A hand-made history caught it.

At a load average of 350, three tests failed their demand for proof (no commit before the
fault, or no takeover in 30 s), with every promise kept. Those demands were left as they
were, and the tests passed later. The cause was never found: starvation is likely, but the
engine then had bugs of progress that have since been fixed.

One false alarm: a paused node "died by itself" when the shell that had put
`verify` in the background ended. A stopped `sleep` died the same way.

## The checker's own files

In the first hour, `verify` used up its 20,000 open files during a cut of 60 s, and then said that workers
had died. We suspected the load, but that has a bound. It was the proxies. A node that is cut off keeps
dialling, for each group, and a proxy kept every such socket until the cut healed. With the first groups that
was 85 to 125 more each second, and the run's own faults go on adding groups, up to 73.

A real network forgets a dial that is given up before it gets through. A proxy now keeps 32 of those, to
deliver late, and forgets the rest. The load and the checks are as they were.

Its own trouble is no longer blamed on the cluster. A node is dead only if its lock is seen to be free. If
files run short all the same, or the history cannot be written, the run ends at once, says so, and has no
report. The cluster's trouble is printed when it happens.

## A load too large to record

A recorded job costs about 1 KB of history and 750 bytes of the checker's memory, and most jobs fight over
50 keys. So 200,000 a second could be neither served nor kept: an hour is 700 GB. We thought of running a
hundred copies of the load, each with its own keys and history, which loses no rigour. But that needs the same
disk, and loads handoffs, where the fast path is made of claims.

So `--bulk-rate` adds a second load, shaped like a payment, which is checked as it is answered. Each account
counts its writes, and each job reports the counts that it found. Those must be 0, 1, 2 and so on, once each and in
step with real time, and the final count must match. That takes 8 bytes an account, whatever the length of the run.
It looks at one key at a time, so write skew and half a workflow's *reads* are left to the recorded load, which runs beside it.

Asked for 200,000 a second on the quiet 32-core machine, with 8 workers and every link through a proxy, it committed 195,000 in the second before
a leader and a worker were killed, and 116,000 to 159,000 in each of the six after. A run of 75 s at 30,000, on a shared machine, had 2.2 million
commits and 11 faults. Both kept every promise. No hour has been run with it.

## Planted bugs, whole

With a build for each bug, `tools/planted/run` took 34 minutes from nothing on the busy 32-core machine, and 13 with the builds of an earlier run.
The first whole run missed one bug of 74, `horizon-not-inherited`, which the seeds did not show. It now has a test of its own.

Nearly all of that was compiling. So the copy now has all the bugs at once, as *mutant schemata* (Untch, Offutt and Harrold, 1993): a function
that a bug edits gets a second body, chosen by an environment variable. The list of bugs did not change, and the source still has no switch.
Only an edit to SQL, or outside a function's body, needs a build of its own. On a shared machine, the 75 bugs of the engine and the state machines
now take a minute and a half, build included, four checks at a time.

## Waits

The longest wait at the workers that a fault spared, in one run of 200 s at 1,000 jobs a
second. Most jobs fight over about 50 keys, so this is a hard case.

| Fault | Any keys | Only that worker's own keys |
|---|---|---|
| Worker killed | 0.44 s | 0.05 s |
| Store leader killed | 0.65 s | 0.58 s |
| Worker paused | 2.34 s | 0.09 s |
| Worker cut off, in any of five ways | 1.02 to 4.42 s | 0.05 to 0.30 s |

Other runs, on a busier machine, were several times worse. The goals of 1 s and 3 s have
not been measured on a quiet one.

## An independent check of the changes since `cab0d3a5`

Part of `make promises`, run by an independent checker, on one 32-core machine that others were building on. Its load average was 18 to 125 for the first build, and 50 to 187 after.
Most runs were shortened, to between 90 and 180 s of load. All had TLS and tokens, but for `power` and most probes. The second build is `4c7e5f34` with the fix below. Later commits were not run.

| Part | At `2812f1df` | With the fix |
|---|---|---|
| `faults:witnesses` | **Broken** by its first fault | Held: 10 faults, 91,810 jobs |
| `faults:disks` | Held: 18 faults, 122,772 jobs | Held: 16 faults, 100,213 jobs |
| `faults:five-replicas` | Held: 30 faults, 121,976 jobs | Held: 25 faults, 113,556 jobs |
| `faults:restless` | Held: 133 faults, 108,680 jobs, every forgery caught | |
| `faults:reshaping` | Held: 36 faults, 138,359 jobs | |
| `faults:clocks` | Held: 38 faults, of which four were suspensions and only one a wrong clock | Held, with three kinds of fault: 16, of which six were suspensions and four wrong clocks |
| `power:three-replicas` | Held: 21 cuts, 3,914 commits | Held: 24 cuts, 5,499 commits |
| `sabotage:old-disks` | Caught | |
| `postgres:outside` | Held: 21 faults, 85,696 jobs | |
| `postgres:tokens` | Held: 8 faults, 36,207 commits, 60 revocations | Held: 6 faults, 11,368 commits, 21 revocations |
| The same, with promotions, restarts and one-way cuts | | Held: 9 faults, 25,109 commits, 27 revocations |
| `postgres:shards` | | Held: 17 faults, 72,124 jobs |
| `verify --tls` | Held: 38 faults, 130,008 commits, 171 revocations | Held: 18 faults in 200 s, 41,773 commits, 79 revocations |
| Probes | All 31 held | The nine that were run held |

On `0763b96e` with the fix, `faults:restless` held with 100 faults and 95,273 jobs, and `faults:witnesses` with 8 and 85,488.

**One promise was broken.** No part had put a node back with its marker, so `faults:witnesses` was written for that. [A deposed leader went on over writes that workers had witnessed](witnesses.md#a-leader-that-needs-no-election).
It was not starvation: the logs show both nodes up for five seconds before the cut healed, and a script reproduces it. The checker wrote the fix, so that has had no independent check.

The part's first two runs with the fix failed too, by its own mistake. It had not synced the copies that it put back, so the last loss of power took all three identity files. The nodes kept their data and said why. It now syncs.

`outside-check` allowed a revoked token five seconds, and now allows none. It also reads the receipts of that token's earlier jobs as `revoke` returns, and those that are absent must stay so.

Not run: the other seven parts of `faults` and four of `power`, `sabotage:no-sync`, `postgres:verify`, `postgres:deposed`, `bench`, and the tests that the list names. So P125 to P131, P134, P135, P137 and P138 were not checked,
beyond what the probes and the recorded load touch. `postgres:tokens` ends after 60 s, before about half of its faults, so it was run once more with five of those.

## An independent check of the changes since `b160eb71`

**No run found a broken promise.** The checker wrote none of those changes. Every run had TLS and tokens. The machine's load was 70 to 230 on 32 cores, so waits say little. The longest were 29 to 44 s, after every node or most of the store was killed.

| Commit | Run | Faults | Commits |
|---|---|---|---|
| `c5871eb1` | `verify --archive --spare-stores 2`, every fault, seed 3647865362 | 42 | 205,142, and 1,508,673 in bulk |
| | `verify --archive --postgres 1`, every fault, seed 2927339600 | 15 | 64,942, and 275,957 in bulk |
| | `outside-check -id-window 30s -cache-mib 16`, with one backup restored | 27 | 103,706 |
| | Payments, with a `cache-mib` of 16 | 28, with 7 empty disks | 551,927 payments |
| | Payments, with one of 8, and a split from two record groups to four | 22, with 5 | 540,267 |
| | Payments, begun on the real `b160eb71`, and rolled forward, back and forward under load, and finalized | Then 23, with 8 | 388,999 |
| `59cab2c7` | `verify --archive --spare-stores 1`, seed 1507503061 | 8 | 28,201, and 222,090 in bulk |
| | `verify --archive --postgres 1`, seed 916693076 | 5 | 20,107 |
| | Payments, with no deadlines | 13 | 182,671 |

`verify` cannot shrink a store node's cache, so the payments were written to fill [generations](generations.md), on `outside-check`'s client and faults. That program is not in the repository.
Each payment has an id and a receipt, and a quarter of receipts have a deadline. For every four payments, an old receipt is rewritten or deleted. Each answer is checked against a model as it comes.
At the end every node is killed, and every id is sent again and must replay to the byte: 2.3 million replays in all. An export must then equal the model, key for key.
The store's folders had young generations and merged ones. With every disk put back by four seconds, as a control, the check reported forks, wrong receipts and ids that ran again.

- The first two runs of payments had two mistakes of the checker's. It flagged the statuses 429 and 504, which are documented, so their check of statuses shows nothing. And it gave `stores spread` no certificate, so they split nothing. The run with a `cache-mib` of 8 had both mended.
- During a fault, a request that was sent only once may be answered as a replay: 16 to 36 times in a run. It took effect once. `b160eb71` does so too. So a client must not take that mark to mean that it has been answered before.

Not covered: cut links while generations are full, a real loss of power, wrong clocks, a restore of the archive, several PostgreSQL shards, and the real `b160eb71` on PostgreSQL.

## An independent check of the changes since `679eb3a4`

**No run found a broken promise.** The checker wrote none of those changes. Every run had TLS and tokens, on a shared machine.

The payments above gained what is new. Half of them add to two plain keys, which are [split](split-values.md) with `--split-rate 0`, and whose reads must agree with each other and with the answers so far.
There are 33 watchers, a reader of the feed whose books must balance at each cut, and proxies that cut links. At the end the feed's copy, a promoted standby and a restored archive
must each equal the export, but for receipts that expire within the run. A third of the ids must replay, and 3,840 at each of the two copies.

| Commit | Run | Faults | Commits | Splits | Early releases |
|---|---|---|---|---|---|
| `b3a74d71` | Payments, rolled from the real `b160eb71`, back and forward, finalized, and restarted in turn while a lost node was healed | Then 34 | 293,273 payments | 183 | 85,255 |
| | Payments, on two PostgreSQL shards | 42 | 324,414 | 347 | 73,469 |
| | `verify --archive --spare-stores 2`, seed 1711912257 | 42 | 125,829, and 725,617 in bulk | | |
| | `verify --archive --postgres 1`, seed 2336346157 | 15 | 47,205, and 153,021 in bulk | | |
| `240a58f2` | Payments, on two shards | 28 | 149,870 | 188 | 37,889 |
| | Payments, on one shard, rolled from the real `b160eb71`, back and forward, and finalized | Then 10 | 96,323 | 104 | 17,513 |
| | `outside-check -id-window 30s -cache-mib 16`, with one backup restored | 35 | 183,414 | | |
| | `verify --archive --spare-stores 2`, with `lose-store-node` and `reboot-beside-dead`, seed 3440064667 | 6 | 23,764, and 95,650 in bulk | | |
| `71e198ce` | Payments, on the built-in store | 13 | 98,614 | 72 | 31,115 |

Neither roll split a key or released one early before it was finalized. With every disk put back, as a control, the check reported forks, wrong replays, wrong split totals and a missed watch.

- **Cold keys alone gave only 30 early releases a second**, since workers soon learn not to keep them. They learn that for each workflow, so 200 copies of one gave ten times as many.
- **One worker refused to start**, in the first run on two shards. The proxies gave each worker its own addresses for the servers, and it came up just after a primary's restart.
  That is [the guard against a shard that has moved](../docs/operations/postgresql.md#drills-and-shards-that-move). It started at the next try. With the same URLs at every worker, that fault had no such effect.
- The first roll on PostgreSQL shows nothing: by the checker's mistake it swapped the servers' program too.

Not covered: high rates, a loss of power, wrong clocks, zones, S3, faults of the standby itself, a promotion with the primary dead, sorted collections, the SDKs, and `make promises`.

## `outside-check` on 15 machines

In the program of `c17ab39` it catches two real bugs that have since been fixed: a timer that was dropped for the form of its id,
and two deploys at once that dropped a workflow.

**At `896cf6b` it found no broken promise.** Four clusters shared 15 separate machines, five for the stores, six for workers and four for
clients. They met 68 faults, in two runs of about five minutes:

| Store | Workers | Jobs | A store node's `cache-mib` |
|---|---|---|---|
| Three replicas | 4 | 2,324,000 | 8, then 128 |
| Five replicas, with TLS and tokens | 4 | 1,160,000 | 600, then 16 |
| Three replicas, with claims [through gateways](../docs/internals/soft-claims.md#gateways) | 48 | 1,470,000 | 32, then 8 |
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
In one [the check was wrong](bugs/t08-simulator-wanted-more-than-a-window-allows.md), and in the other
[a request timed out](bugs/t07-a-long-burst-times-out-with-no-fault.md) where it should have been turned away.

What it did not cover:

- **A missing `fsync` of the built-in store's log.** The loss of power was emulated. It dropped unsynced writes from the page cache, but the log is written past that.
- High rates. Each cluster was offered 600 to 4,000 jobs a second, with bursts of up to eight times that.
- The retries of the Rust client and the SDKs, since the check makes its own calls.
- Wrong clocks, full disks, damage within a file, adding or removing store nodes, several PostgreSQL shards, and TLS to PostgreSQL.
- Any commit after `896cf6b`.

## Counting features, and judging copies

[A review](bugs/r2-62-verify-passed-with-features-unused.md) found that `verify` passed with features unused, and read nothing back from its archive.

| Question | Chosen | Passed over |
|---|---|---|
| Which runs fail for an unused feature? | Only a full one, at the default rate or more, with no flags for workers | Every run. One of 30 s split a plain value five times, so some would split none. |
| What counts? | Uses since the upgrade was finalized, which half of the faults follow | The whole run, which would hide a feature that the newest version breaks |
| How is a split of a plain value seen? | A counter of its own | `leaseflow_splits_total`, which the load's two counters raise by themselves |
| How do rows reach generations? | A `cache-mib` of 16 | The default share of memory, with which none had after 20 s |
| What is a copy compared with? | The whole history again, with the copy's reads as the final ones, and also the primary's export | The export alone. It has no ids, and shares code with the archive's bases. |
| Must the standby have every commit? | Those from before its promotion always, and later ones if it says so | Always. A busy machine can silence the primary for 4 s. |

Bugs were planted by hand, to see each comparison fail on real processes:

| The bug | What `verify` said |
|---|---|
| A load drops one id in a hundred | `ForgottenOutcome`, 30 times at the restore and 30 at the standby |
| A load drops a warm list | `LostWrite` at both, and that their exports differ |
| A load drops a timer's key, which no recorded job reads | The restore's export differs |
| A load drops the writes during the promotion | "It claims every commit, and has 0 of the last 184" |
| The feed leaves out one id in a hundred | `LostWrite` at the feed, 44 times |
| The feed raises small additions to a counter | `WrongBooks` at the feed, and that it differs from the export |

Two earlier plants showed nothing, since no job wrote that cold key or added that amount.

The first full runs found no bug in the product. They shared 32 cores with a load of 60 to 170. Counts are since the upgrade.

| Run | Watches | Traced runs | Split values | Early releases | Rows in generations | Commits in the feed | Faults of the standby | Values in each copy |
|---|---|---|---|---|---|---|---|---|
| `verify` | 14,808 | 144,479 | 63 | 4,555 | 479,143 | 54,899 | 60 | 59,251 |
| `--postgres 1` | 3,957 | 47,020 | 20 | 1,503 | | 16,382 | 13 | 21,031 |
| `--postgres 2 --tls` | 5,588 | 74,227 | 21 | 1,701 | | 27,415 | 15 | 26,838 |

## The long checks, at `0df8881f`

All ran at once, with a load average of 30 to 150 on 32 cores.

| Check | Result |
|---|---|
| `make promises`, but for `tests`, `bench` and the two probes of old formats | 53 parts held. `faults:disks` failed on recovery. |
| `make planted` | 379 of 380 checks caught their bug. The simulator missed `copy-is-a-replay`, which its script caught. |
| The simulator's seeds 0 to 4,999 | Seed 3475 failed, and showed [a real bug](bugs/r2-new-new-group-seems-stuck.md). So the one catch that takes 5,000 seeds proved nothing. |
| 40 fresh seeds for each of the store's simulations, at `cd0fce39` | All passed. |

In `faults:disks`, a node said that it was ready before it had read a spoiled file. It stopped a second later, just as the next fault spoiled a second node of the three.
The store then waited for an operator, so that run's history was not judged. We read that as the right answer to two bad disks, from the logs alone. The check is unchanged.
It was run again at `ca208c81`, at a load average of 45 to 140, and **held**: 20 faults in 379 s, 135,875 jobs judged, and every recovery within 15 s.

## Two failures on a crowded machine

`make test` of `5819561f` ran beside another, at a load average of up to 120 on 32 cores. Two tests failed, and both passed in that other run, of a later commit.

- `a_copy_that_is_kept_by_the_feed_stays_right_across_faults`, seed 661400398: no worker took over within 31 s of the kill of a store node and a worker. The five promises were kept.
  The seed fixes the faults and not the timing, and that run's logs are gone. At `ca208c81` the seed passed 7 times of 7 at a load average of up to 140. At a lower priority than that load, it failed in the same way once in 5 runs, and kept the promises.
  In that run the takeover was not what was slow: the new leaders had every worker resent or recovered within 0.6 s of the kill. But the cluster was short of CPU. It took 39 s to start, where it takes 7, and committed about 20 jobs a second of the 400 offered.
  Record groups kept missing their answers and electing leaders, so the probe's write to the hot keys outlasted its 30 s. We take the first failure for the same starvation. The test is unchanged, and can fail so again on a starved machine.
- `a_power_cut_at_any_point_of_a_migration_a_sealing_or_an_expiry_loses_no_row`: one image did not open, since a generation's file was "missing or has changed". It failed in 4 runs of 641. The test took its image of the folder before its lock, so a thread with an old image could overwrite the names that a later sync had noted, and the next image then lacked a durable file. With the lock first, 850 runs passed.
