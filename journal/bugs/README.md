# Bugs

One entry for each: how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. The numbered ones come from a review
of `7d5cfc5`, worst first. Those that are open are among [the known issues](../../docs/known-issues.md). [What is not promised](exclusions.md) has its
reasons, and [one entry](costs.md) has what the fixes cost together.

**Lost data and wrong answers**

- [1. A power cut while the log reused a file made healthy nodes discard their data](01-power-cut-at-log-rotation.md)
- [2. A running worker was never told that the store had gone back](02-worker-outlives-its-store.md). **Open in part.**
- [3. One flipped bit in the only replica's newest log file dropped acknowledged commits in silence](03-damaged-log-is-cut.md)
- [4. With an id window, an id that a client ran before its timer took effect twice](04-timer-id-runs-twice.md)
- [5. In the TypeScript SDK, all runs with `{ id: null }` shared the id "null"](05-null-id.md)
- [6. A batch of an import that had failed landed later, and undid confirmed payments](06-late-import-batch.md)
- [7. `each` skipped keys, or did them twice, since its checkpoint did not know its cluster](07-each-checkpoint-and-its-cluster.md)
- [8. `restore` accepted a used cluster whose keys had been deleted](08-restore-into-an-emptied-cluster.md)
- [9. An abandoned restore turned its guard off for good, and later overwrote a live cluster](09-abandoned-restore.md)
- [10. A restore ran timers before the other timers' markers were back](10-restore-runs-timers-too-soon.md)
- [11. Removed nodes that booted from old images went on committing after they had learned of the move](11-removed-nodes-form-a-second-store.md). **Open in part.**
- [12. A running `stores spread` put groups on nodes that had been removed meanwhile](12-spread-uses-removed-nodes.md)
- [13. On PostgreSQL, commits that no standby had were acknowledged just after `synchronous_standby_names` was put back](13-postgres-acknowledges-before-standbys.md)
- [14. `cluster up --dir COPY` ran, and changed, the original's data](14-cluster-up-on-a-copy.md)
- [15. `backup` to a link or a pipe said "saved", and wrote nothing there](15-backup-to-a-link-or-a-pipe.md)
- [16. A backup passed `--check`, and could never be restored](16-backup-that-cannot-be-restored.md)
- [17. The only replica deleted its own table if the file `adopted` was missing](17-only-replica-deletes-its-table.md)
- [18. `dev --dir X` and `store --create` deleted a user's own `X/draft`](18-dev-deletes-draft-folder.md)
- [19. Some modules deployed in silence, and committed other values than their code said](19-modules-compiled-to-something-else.md)
- [20. Old code committed after `deploy` had returned, so a migration missed that key](20-old-code-commits-after-deploy.md)
- [21. Over HTTP/1.0, an export that was cut looked whole](21-cut-export-over-http-1-0.md)
- [22. Departed workers' escrows made a read of counters abort for good, as "an endless loop"](22-old-escrows-abort-a-read.md)
- [23. A timer set for a fixed time through a fast clock was put off by as much](23-timer-put-off-by-a-fast-clock.md)
- [24. One worker's slow clock gave an event to two consumers at once](24-slow-clock-shares-event.md)

**Outages that did not end, crashes and security**

- [25. After some minutes without a majority, the store stayed down though every node was back](25-store-stays-down-after-a-long-outage.md)
- [26. A message that took over a second to cross was sent again for ever](26-long-messages-are-sent-for-ever.md)
- [27. Key names that shared a hash passed the key limit, and one request to each worker stopped the cluster](27-colliding-names-pass-the-key-limit.md)
- [28. A revoked token still acted 20 s later, and could make its own successor](28-revoked-token-acts-through-a-held-request.md)
- [29. Due timers with a slow `keys` or schema never ran, and fenced every worker in turn](29-timers-with-slow-keys.md)
- [30. Timers with large results fenced one worker after another, for ever](30-timers-with-large-results.md)
- [31. One request with many different member names fenced every worker that it was sent to](31-many-member-names-fence-workers.md)
- [32. A new node's log grew with every import or large write, until the disk was full](32-log-grows-until-restart.md)
- [33. Crashes leaked log files for ever](33-crashes-leak-log-files.md)
- [34. One event that was never acknowledged starved its topic](34-one-event-starves-its-topic.md)
- [35. Scheduling an id that had an outcome spun until the timeout](35-scheduling-a-decided-id-spins.md)
- [36. On Kubernetes, an `apply` while store pod 0 or 1 was down stopped the store](36-kubernetes-apply-stops-the-store.md)
- [37. Two dead store nodes could not be replaced](37-two-dead-nodes-cannot-be-replaced.md)
- [38. One record group without a majority soon stopped every key](38-one-record-group-stops-every-key.md)
- [39. On PostgreSQL, after eight large deploys, a restart left the cluster down for good](39-postgres-large-deployments.md)
- [40. A dead store node whose name was slow to look up stopped a crowded store](40-slow-name-stops-the-store.md)
- [41. A worker that could not load the code was given hot keys, and kept them](41-worker-without-code-keeps-hot-keys.md)
- [42. A timer that needed over 2 s never ran, and was never logged](42-slow-timer-never-runs.md)
- [43. On Python 3.10 and 3.11, cancelling a consumer of events was often ignored](43-consumer-ignores-cancel.md)
- [44. Python's blocking client hung for ever after a fork made in C](44-python-fork-made-in-c.md)
- [45. One flipped bit in an unchecked field of the log left a node out for good](45-flipped-log-bit-strands-node.md)
- [46. A nested relay frame overflowed a worker's stack](46-nested-relay-frame.md)
- [47. Tokens went out in the clear, `--insecure` let web pages in, and connections outlived their certificates](47-token-in-the-clear-rebinding-and-expiry.md)

**Other broken promises**

- [48. An accepted deployment could be too slow to load again, so a restarted worker never returned](48-accepted-deployment-cannot-be-loaded.md)
- [49. A leader whose large packets were lost was never replaced or named](49-leader-that-loses-large-packets.md)
- [50. A worker on a restored copy of PostgreSQL froze keys in the live cluster](50-restore-drill-freezes-live-keys.md)
- [51. With two PostgreSQL shards, a worker that was cut from the one without its journal kept its hot keys](51-cut-off-worker-keeps-hot-keys.md)
- [52. `backup`, `export`, `keys` and `dead-letters` waited for ever on a frozen worker](52-backup-hangs-on-a-frozen-worker.md)
- [53. A restore could not go on after its id window](53-restore-and-its-id-window.md)
- [54. A discarded dead letter came back](54-discarded-dead-letter-comes-back.md)
- [55. `stores remove` and `replace` waited for ever if `--stores` listed only the live nodes](55-stores-hangs-on-a-list-of-live-nodes.md)
- [56. A valid enum panicked the compiler, and killed `dev`](56-enum-panics-the-compiler.md)
- [57. In Python, a run that had committed could raise a bare `RuntimeError` with no id](57-python-unknown-outcome-at-exit.md)
- [58. On PostgreSQL, a worker that started while the primary was down exited on a standby's error](58-postgres-worker-exits-on-a-standbys-error.md)
- [59. One flapping link kept an unreachable worker from ever being fenced](59-flapping-link-saves-an-unreachable-worker.md)

**Tests that could not be trusted**

- [T1. Forgotten ids kept their disk on a quiet store, so a test failed at random](t01-forgotten-ids-keep-their-disk.md)
- [T2. The test of paced refusals took a worker for full too soon](t02-retry-test-took-a-lull-for-full.md)
- [T3. The test of a client that does not read rejected a legal answer](t03-slow-reader-test-rejected-a-legal-answer.md)
- [T4. The test of ended threads could still see its thread](t04-joined-thread-is-still-listed.md)
- [T5. The store's simulation took a deposed leader's legal answer for a bug](t05-bookkeeper-trusts-deposed-leaders.md)
- [T6. A node that lost a quarter of its packets now and then caused extra elections, or was taken for sound](t06-lossy-leader-is-cleared-too-soon.md)
- [T7. A request in a long burst timed out, with no fault](t07-a-long-burst-times-out-with-no-fault.md)
- [T8. The simulator wanted more than a window of two allows](t08-simulator-wanted-more-than-a-window-allows.md)
- [T9. A bound on waits was loosened after it failed](t09-congestion-bound-was-loosened.md)
- [T10. `verify` could pass with no fault at all](t10-verify-passes-with-no-fault.md)
- [T11. The outside check panicked on a sabotaged history](t11-outside-check-panics.md)

**Seen once, only read, or found while fixing the others**

- [An absurd index in a Raft message crashed the node that heard it](new-absurd-index-crashes-a-node.md)
- [The Rust client's admin calls had a whole timeout for each worker](new-admin-timeout-was-per-worker.md)
- [With another cluster at one of its addresses, a starting worker sometimes exited](new-another-cluster-at-one-address.md)
- [Two refusals of another format did not say so](new-another-format-is-not-named.md)
- [A long backlog was counted too high](new-backlog-counts-chunks-twice.md)
- [A backup that was taken during a restore had part of the data, and replaced a whole one](new-backup-of-half-a-restore.md)
- [A backup of a cluster that was waiting for its restore replaced the whole one](new-empty-backup-replaces-a-whole-one.md)
- [`each` lost its place, or never ended, if it was killed again and again](new-each-is-killed-again-and-again.md). **Open in part.**
- [A long shortage of threads stopped a store node](new-shortage-of-threads.md)
- [If most workers could not commit, none was fenced](new-most-workers-cannot-commit.md)
- [Workers that lost their large packets voted a healthy one out of reach](new-bad-links-outvote-a-healthy-worker.md)
- [A leader with a slow or hung disk stalled its group, though its followers were well](new-leaders-disk-stalls-its-group.md)
- [Workers that lost their large packets never voted out one that nobody could reach](new-bad-links-save-an-unreachable-worker.md)
- [A check of a worker's own link outlived its cause, and was not excused by a long message](new-link-check-outlives-its-cause.md)
- [`backup`, `export` and `import` ran out of time on a slow link, though they were making progress](new-bulk-commands-on-a-slow-link.md)
- [Requests that had started timed out behind a saturated journal](new-burst-outlasts-its-timeout.md). **Open in part.**
- [The test of accepted code filled gigabytes on a large machine, and timed out at random](new-deploy-test-grew-with-the-cores.md)
- [`import` and `restore` failed if their link slowed so much that no batch got through](new-batches-crowd-each-other-out.md). **Open in part.**
- [A group that went back to before a spread filled it lost keys of any age](new-child-goes-back-to-before-it-was-filled.md)
- [A cluster that starts cold near its peak was thought to stay behind](new-cold-start-near-the-peak.md). Not a bug.
- [With a worker of another cluster among its URLs, a command did half of its work there](new-commands-span-two-clusters.md)
- [A copy of a PostgreSQL server confirmed commits under its source's name, and a failover lost them](new-copy-counts-as-a-standby.md)
- [With `--log-console`, a deployment that was accepted might never load](new-console-keeps-accepted-code-from-loading.md)
- [A damaged manifest made RocksDB delete a table's later files](new-damaged-manifest-deletes-runs.md)
- [A deploy at a worker that lacked the current code said that the store did not answer](new-deploy-blames-the-store.md)
- [`run --dry-run` failed on a value with one particular member name](new-dry-run-with-a-reserved-name.md)
- [After an id window was enlarged, ids were kept twice as long as documented](new-enlarged-window-keeps-ids-twice.md)
- [Five minutes of failed reads set data aside, even on every node at once](new-failed-reads-set-data-aside.md)
- [Store nodes that are 200 ms apart commit nothing](new-far-store-nodes-commit-nothing.md). **Open.**
- [A link that was only slow was taken for broken](new-slow-link-is-taken-for-broken.md)
- [A worker on a slow link kept its hot keys](new-slow-worker-keeps-hot-keys.md)
- [A forwarded request that was malformed crashed the worker that ran it](new-forward-is-not-checked.md)
- [One placement map that added a founding group kept every store node from starting again](new-founding-group-is-added.md)
- [`cluster up --stores 1` and then `--stores 3` left one replica](new-grown-cluster-keeps-one-replica.md)
- [A leader that was given time for long messages kept it, though most workers could not reach it](new-held-leader-is-out-of-reach.md)
- [One store node with a hung disk held up every `stores` command that changed the aim](new-hung-disk-holds-up-stores-commands.md)
- [A leader whose log hung held up every move of its group](new-leaders-log-holds-up-a-move.md)
- [`stores spread` waited for a node whose log hung, and did not name it](new-hung-log-holds-up-a-spread.md)
- [An id window never forgot an id that a dead worker had held or shared](new-ids-of-the-dead-are-kept.md)
- [A leader that workers could not reach stayed while another replica was down](new-impaired-leader-stays-while-a-replica-is-down.md)
- [`keys --start` missed an acknowledged write](new-keys-from-a-start-misses-a-write.md)
- [A quiet worker's claim of large values was made again and again on a slow link](new-large-claim-outlasts-its-registration.md)
- [A `verify --postgres` that was killed left shared memory behind](new-killed-verify-leaks-shared-memory.md)
- [A deploy, a rollback or an id window that was delivered late undid a newer one](new-late-deploy-undoes-a-newer-one.md)
- [Late news of an old disk undid `go-on-without`](new-late-news-undoes-going-on.md)
- [A leader that was shown a vote for itself, which it had forgotten, never served again](new-leader-adopts-a-forgotten-vote.md)
- [A caller who had not said who it was could make a node keep a frame of any legal length](new-long-greeting-fills-memory.md)
- [An SDK call with a very long key ended as `unknown`](new-long-key-ends-as-unknown.md)
- [While one record group had no majority, every topic and timer waited](new-lost-group-stalls-queues.md)
- [A record group with no majority held up the other groups of its shard](new-lost-group-holds-up-its-shard.md)
- [A dead worker's keys waited for every group of their shard](new-dead-workers-keys-wait-for-their-shard.md). **Open in part.**
- [A group with no majority hid the groups that were split from it](new-lost-parent-hides-its-children.md)
- [A dead sharer held up writes while any record group was out](new-dead-sharer-holds-up-writes.md)
- [A spread was refused for good after a replacement was stopped](new-spread-refused-after-a-stopped-replace.md)
- [A node with an old disk and a marker just as old voted at once, and acknowledged writes were lost](new-marker-as-old-as-its-disk.md). **Open in part.**
- [A follower that lost power forgot that a write was committed, and it was lost in silence](new-follower-forgets-a-commit.md)
- [The second round made a healthy node set its data aside](new-second-round-makes-a-fork.md)
- [A leader that was put back sent a snapshot over the writes that it had lost](new-fork-in-a-dropped-log.md)
- [One node that was put back made all three set their data aside](new-all-nodes-set-data-aside.md)
- [One broken link between two zones was never routed round](new-one-cut-between-zones.md)
- [A node that was replaced while it was down erased the only copy of a write](new-replaced-node-is-erased-uncompared.md)
- [A slow read that overlapped a purge was taken for corruption](new-read-races-a-purge.md)
- [A log that was kept for a snapshot passed its bound, and stayed so](new-log-kept-for-a-snapshot.md). **Open in part.**
- [Grants that were resent after their rows had gone stayed for ever](new-resent-grants-stay.md).
- [The last tombstones of a table that had shrunk were never merged away](new-last-tombstones-stay.md)
- [A move never ends while the load keeps every disk busy](new-move-never-ends-on-busy-disks.md). **Open.**
- [While the name server was down, a store whose nodes have names could not serve](new-name-server-stops-the-store.md)
- [One node that was left from an earlier store made the new one erase its data](new-node-of-an-earlier-store.md). **Open in part.**
- [A new cluster's workers warned that the store may have gone back](new-new-store-is-said-to-go-back.md)
- [An older log file that was cut between two batches looked whole](new-older-log-file-is-cut.md)
- [One frame with an absurd term stopped every store node, for good](new-one-frame-uses-up-the-terms.md)
- [One log gave the entry that another had in the same place](new-one-log-gives-anothers-entry.md)
- [Two `stores` commands with opposed aims undid each other's work, and both succeeded](new-opposed-stores-commands-fight.md)
- [A `stores` command that was slow to begin refilled nodes that had been removed meanwhile](new-paused-command-refills-removed-nodes.md)
- [A paused store node was ended by a SIGHUP](new-paused-node-gets-a-sighup.md)
- [A worker that was paused wrote a batch of an import that had failed, and undid confirmed payments](new-paused-worker-writes-a-late-batch.md). Closed by [confirming batches](../confirmed-batches.md).
- [The simulator's store client replayed thousands of grants, one in each call](new-simulator-replays-one-grant-a-call.md)
- [Four planted bugs were missed by their tests](new-planted-bugs-were-missed.md)
- [The check that a port was free could keep the node from it](new-port-probe-keeps-a-node-out.md)
- [PostgreSQL that `psql` could use was refused, or waited for with no advice](new-postgres-as-people-run-it.md)
- [With `standard_conforming_strings` off, a worker never made its tables](new-postgres-backslashes.md)
- [A PostgreSQL publication for all tables stopped every commit](new-publication-stops-every-commit.md)
- [The Go SDK took a proxy's 404 for a commit](new-proxys-page-passes-for-a-commit.md)
- [The SDKs took another API's 404 for a key with no value](new-another-apis-404-reads-as-absent.md)
- [`tokens revoke` and `export` took a proxy's 200 for a success](new-proxys-page-passes-for-a-success.md)
- [A quick timer waited behind CPU-heavy ones](new-quick-timer-waits-behind-heavy-ones.md). Not a bug.
- [Repeated requests for read leases kept a slow worker's journal behind for ever](new-read-leases-congest-a-journal.md)
- [`restore` replaced code that was deployed just as it sent its own](new-restore-replaces-newer-code.md)
- [RocksDB's own log grew for as long as a node ran](new-rocksdbs-own-log-grows.md)
- [The Rust client could call a step that may have run refused, and hung once its runtime had stopped](new-rust-client-disowns-or-hangs.md)
- [A backup that was added to a file was never read, and the oldest was restored in its place](new-second-backup-hides-behind-the-first.md)
- [On a slow link, the SDKs hung up on events that were arriving, lease after lease](new-sdks-hang-up-on-arriving-events.md)
- [A short call could make a store node allocate without bound](new-short-read-fills-memory.md)
- [`verify` once took 105 s to get past killing every store node during a split](new-slow-crash-in-a-spread.md)
- [A PostgreSQL server that had just started could outlive its kill, and so fail `verify`](new-starting-server-ignores-its-kill.md)
- [A worker that was stopping dropped answers that it had yet to send](new-stopping-worker-drops-answers.md)
- [A worker that could not write back to one shard kept its hot keys, and turned their work away](new-stuck-write-backs-keep-hot-keys.md)
- [A node that had been suspended trusted a token that was revoked meanwhile](new-suspended-node-trusts-a-revoked-token.md)
- [A worker that was cut off while idle said that it was ready](new-idle-worker-is-cut-off-and-ready.md)
- [Two kinds of test assumed that a new cluster answers within 1.5 s](new-tests-assume-a-quick-start.md)
- [A timer with more arguments than its workflow takes was set, and never ran](new-timer-over-its-arguments-limit.md)
- [A power cut while the log compacted its rewritten entries could pass for damage](new-torn-rewrite-is-taken-for-damage.md)
- [Two live store nodes with one index both acted as it](new-two-live-nodes-with-one-index.md)
- [New. The TypeScript and Go SDKs hung when a proxy answered an ordinary request with 101](new-unasked-upgrade-hangs-sdks.md)
- [A worker that had yet to join was believed about the id window](new-unjoined-worker-is-believed.md)
- [Workers served a PostgreSQL restore in which a table's load had failed](new-worker-joins-a-failed-restore.md)
- [Workers served a PostgreSQL restore that had left single rows out](new-worker-joins-a-restore-row-by-row.md)
- [Workers served an empty store while PostgreSQL's data was restored into tables that were made first](new-worker-joins-a-restore-of-data.md)
- [Two guards of soft claims had no test that could fail](new-untested-guards-of-soft-claims.md)
- [A worker's clients could take the descriptors that it needed to reach the store](new-worker-keeps-no-descriptors.md)
- [A worker that could not commit took keys again after each fence, and stalled all the others](new-worker-that-cannot-commit-stalls-the-rest.md)
- [A late after-image hid a generation's row from scans and splits](new-late-after-image-hides-a-generation.md)
- [An id in quotes was another id](new-quoted-id-is-another-id.md)
- [The Python client collapsed in a crowd, and leaked its loop under gevent](new-python-client-in-a-crowd.md)
- [A timer with a used id was dropped in silence](new-timer-with-a-used-id.md)
- [Files as people write them were misread, or refused with no cause](new-files-as-people-write-them.md)
- [Jobs behind a held batch filled the window](new-held-batch-fills-the-window.md)

**From a review of `09bb36ff`, and of its fixes**

- [A planned promotion lost the primary's backlog](r2-01-planned-promotion-loses-a-backlog.md)
- [A healthy primary was stopped for a standby that could not take over](r2-02-primary-is-stopped-for-a-stuck-standby.md)
- [Two clusters took payments](r2-03-two-clusters-take-payments.md)
- [A primary served beside its promoted standby, and a promotion lost payments unasked](r3-01-primary-serves-beside-its-standby.md)
- [A gap stranded a standby, and a clean stop made one](r2-04-gap-strands-a-standby.md)
- [A failure was hidden among more than 30 calls](r2-05-failures-hidden-among-many-calls.md)
- [A standby's id window was not its primary's](r2-06-standbys-id-window-is-its-own.md)
- [A copy of the database took over the live archive](r2-07-a-copy-takes-over-the-archive.md)
- [A copy of a standby stopped the live primary](r2-07-copy-of-a-standby-stops-the-primary.md)
- [A bucket's rule for old objects ruined every restore](r2-08-an-expired-object-ruins-every-restore.md)
- [A shorter archive passed for the whole](r2-09-a-shorter-archive-passes-for-whole.md)
- [Starting the archive again shortened its history](r2-10-starting-again-shortens-the-history.md)
- [The archive never caught up on a slow link, or with 300 workers](r2-11-the-archive-never-catches-up.md)
- [Gaps were hidden](r2-12-gaps-are-hidden.md)
- [A closure in a loop saw a later turn's variable](r2-13-closure-sees-a-later-turn.md)
- [An emptied array kept half of its items](r2-14-emptied-array-keeps-items.md)
- [`tsconfig.json` was read only for paths](r2-15-tsconfig-is-ignored.md)
- [Exports vanished, or came in another order](r2-16-exports-vanish.md)
- [Seven rarer differences from Node](r2-17-rarer-differences-from-node.md)
- [The feed lost an entry of a collection](r2-18-feed-loses-an-entry.md)
- [A listing left out keys whose deadlines had been put off](r2-19-listing-skips-renewed-keys.md)
- [A stream that was cut passed for whole](r2-20-cut-stream-passes-for-whole.md)
- [The archive's recipes gave wrong balances](r2-21-the-archives-recipes-gave-wrong-balances.md)
- [A request that was sent once was answered as a replay](r2-22-first-request-is-a-replay.md)
- [After a shard was restored, a counter lost later additions](r2-23-counter-loses-later-additions.md)
- [After a shard was restored, a collection was out of order, and no backup could be made](r2-24-collection-out-of-order.md)
- [A restored first shard held leased events back](r2-25-leases-held-back-by-a-restore.md)
- [After a shard was restored, every worker crashed on its timers](r2-25-lost-index-page-crashes-workers.md)
- [A sound replica was stopped as forked](r2-26-sound-replica-is-stopped-as-forked.md)
- [A copy confirmed commits for a standby that got its log from another server](r2-27-copy-passes-beside-a-relayed-standby.md)
- [A stopped replica's history cannot be put back in service once its group has moved](r2-27-moved-replica-cannot-be-put-back.md)
- [A node that had just been put back followed a deposed leader before workers could warn it](r2-27-put-back-node-follows-a-deposed-leader.md)
- [A replaced node erased the only copy of a write, when its comparison missed the fork](r2-27-replaced-node-erases-the-only-copy.md)
- [A fork went unnoticed, and the only copy of a write was overwritten](r2-27-snapshot-overwrites-the-only-copy.md)
- [One clock, or a pause, destroyed keys and ran timers early](r2-28-lives-end-early.md)
- [Expired keys were spent, listed and exported](r2-29-expired-keys-are-shown.md)
- [A clock that had been ahead barred deadlines, and emptied restores](r2-30-a-clock-that-was-ahead.md)
- [Two consumers held one event](r2-31-lease-spent-before-delivery.md)
- [An option that was ignored, or an id that nobody had, paid twice](r2-32-ignored-options-pay-twice.md)
- [The dashboard paid twice](r2-32-the-dashboard-paid-twice.md)
- [Values were destroyed or merged on their way](r2-33-values-are-destroyed-or-merged.md)
- [The dashboard acted on what it had not shown, and looked well when it was not](r2-34-the-dashboard-acted-on-what-it-had-not-shown.md)
- [An old id paid twice, and an old timer's id dropped a new timer](r2-35-old-ids-and-timers.md)
- [During a roll, an older worker dropped a deadline or used up an id](r2-36-older-worker-misreads-code.md)
- [Ids from a counter in a variable replaced each other's records](r2-37-ids-from-a-counter-repeat.md)
- [A proxy could change a name unnoticed](r2-37-proxy-changes-a-name.md)
- [A restore made revoked tokens good again](r2-38-restore-revives-tokens.md)
- [A token outlived its revocation at a standby](r2-38-tokens-outlive-a-revocation-at-a-standby.md)
- [A revocation succeeded, and the credential stayed good](r2-39-revoked-credentials-stayed-good.md)
- [A secured worker talked to PostgreSQL in the clear](r2-40-postgres-in-the-clear.md)
- [Every user could read the archive](r2-41-every-user-can-read-the-archive.md)
- [First pages of listings held up payments](r2-42-first-pages-hold-up-payments.md)
- [`localeCompare` on a long name ran for minutes](r2-42-long-name-hangs-a-worker.md)
- [Paging through a collection took squared time](r2-42-paging-takes-squared-time.md)
- [One client could stop everybody's payments](r2-42-stalled-clients-stop-payments.md)
- [A burst of wide reads passed every bound](r2-42-wide-reads-pass-every-bound.md)
- [An advisory matches `protobuf` 2.28](r2-43-protobuf-advisory.md)
- [A key that all requests read drew their work to one worker](r2-44-shared-key-draws-all-work.md)
- [A worker was dealt the core that takes the disk's interrupts](r2-44-worker-on-the-disks-core.md)
- [One flow's limit refused other work, and hot keys piled up](r2-45-limits-refuse-the-wrong-work.md)
- [An overload unseated the store's leaders, one after another](r2-45-overload-unseats-leaders.md)
- [Answers, idle connections and cuts had no bound](r2-46-memory-had-no-bound.md)
- [A restart of either end lost a deposit](r2-47-deposit-is-lost-in-a-restart.md)
- [A new group waited for a node that died in its first second](r2-47-new-group-waits-for-a-dead-node.md)
- [A clean reboot beside a hung disk stopped the store](r2-47-reboot-beside-a-hung-disk.md)
- [A full disk stopped nodes, and deleting keys did not cure it](r2-48-full-disks-stop-nodes-and-stay-full.md)
- [Healing stopped, or did harm](r2-49-healing-stops.md)
- [Store nodes that were 200 ms apart committed nothing](r2-50-far-nodes-commit-nothing.md)
- [Founders turned each other away for good](r2-50-founders-turn-each-other-away.md)
- [`import` and `restore` gave up while the workers were making progress](r2-50-import-gives-up-while-draining.md)
- [The loser of a race between two standbys stayed `promoting`](r2-50-losing-standby-stays-promoting.md)
- [A move never ended while the load kept every disk busy](r2-50-move-never-ends-on-busy-disks.md)
- [A dead worker's keys in a healthy group wait for its child (open)](r2-50-parent-waits-for-its-child.md)
- [A batch whose client had stopped held others for as long as it had asked](r2-50-unconfirmed-batch-holds-others.md)
- [A slip with certificates stopped the cluster](r2-51-slips-with-certificates.md)
- [An upgrade stopped the cluster](r2-52-upgrades-stop-the-cluster.md)
- [A restore failed though all that it needed was there](r2-53-a-whole-archive-cannot-be-restored.md)
- [Readers waited for good](r2-54-reader-hangs.md)
- [The image and the systemd unit could not reach an archive](r2-55-packages-cannot-reach-an-archive.md)
- [A bucket that refused deletes got no new base](r2-55-refused-deletes-stop-new-bases.md)
- [Event loops dropped their acknowledgements](r2-56-loops-drop-acknowledgements.md)
- [A backup left its tokens out in silence, and a newer one was called damaged](r2-57-backups-said-too-little.md)
- [A legal workflow was turned away during a backup](r2-58-large-workflow-during-a-backup.md)
- [A range over HTTP read its options otherwise than a workflow's](r2-58-range-over-http-differs.md)
- [Watches crowded out payments, and 101 headers got no JSON](r2-58-watches-and-headers.md)
- [The dashboard left things out, and took a deploy for a fault](r2-59-the-dashboard-left-things-out.md)
- [Watching absent keys filled the disk](r2-60-watched-absent-keys-fill-the-disk.md)
- [The documents contradicted each other, and some examples did not run](r2-61-documents-contradict-each-other.md)
- [A retry gets a query's result in place of its first outcome](r2-61-retry-meets-a-query.md)
- [The list of promises lacked 91 of them, and weakened 49](r2-61-the-list-lacked-promises.md)
- [Checks that proved less than they seemed to](r2-62-checks-that-proved-too-little.md)
- [Scripts and simulations ran with settings that do not ship](r2-62-scripts-ran-with-other-settings.md)
- [`verify` passed with features unused, and never read its archive back](r2-62-verify-passed-with-features-unused.md)
- [A copy could still get the archive](r2-new-a-copy-can-still-get-the-archive.md)
- [A late `restore --abandon` stopped a later restore](r2-new-a-late-abandon-stops-a-later-restore.md)
- [A late `archive start` or `stop` undid a later one](r2-new-a-late-archive-command-undoes-a-later-one.md)
- [A load that began again overwrote what clients had written](r2-new-a-load-that-begins-again-overwrites-clients.md)
- [A test trusted the size of the kernel's buffers](r2-new-a-test-trusted-the-size-of-buffers.md)
- [Abandoned batches barred every other import](r2-new-abandoned-batches-bar-imports.md)
- [A long abort ended in a broken character](r2-new-abort-ends-in-half-a-character.md)
- [An abort with half a surrogate pair passed its bounds](r2-new-abort-with-half-a-pair.md)
- [`archive start` needs `--keep` on workers of the previous release](r2-new-archive-start-needs-keep-during-an-upgrade.md)
- [`archive stop` dropped the backlog of a primary that was yielding](r2-new-archive-stop-drops-a-yielding-backlog.md)
- [A memoized read was taken for a counter](r2-new-cache-is-taken-for-a-counter.md)
- [A long call interval keeps a slow leader](r2-new-call-interval-keeps-a-slow-leader.md)
- [Some callbacks into `tx` aborted after an upgrade](r2-new-callbacks-into-tx-abort.md)
- [New checks of the language hit sound code](r2-new-checks-hit-sound-code.md)
- [Classes made in a loop shared a field's name](r2-new-classes-share-a-field-name.md)
- [The clients dropped or misreported more of their input](r2-new-clients-drop-or-misreport-input.md)
- [`cluster up` gave replicas back to a removed node](r2-new-cluster-up-refills-a-removed-node.md)
- [A lowered memory limit made a run five times slower](r2-new-collection-walks-the-snapshot.md)
- [A `const enum` showed in its namespace](r2-new-const-enum-shows-in-a-namespace.md)
- [A copy of a standby was promoted beside it](r2-new-copy-of-a-promoted-standby.md)
- [The dashboard replaced an unsettled run, and paid it twice](r2-new-dashboard-replaces-an-unsettled-run.md)
- [A default beside a namespace failed the deploy](r2-new-default-beside-a-namespace.md)
- [A deposed leader had its successor apply an entry that it lacked](r2-new-deposed-leaders-commit-is-applied.md)
- [`each` skipped keys on a cluster that was about to open](r2-new-each-skips-keys-while-opening.md)
- [An enum's constants were not those of `tsc`](r2-new-enum-constants-differ.md)
- [With every clock right, an export had a key that had expired long before](r2-new-export-has-expired-keys-after-a-move.md)
- [With the archive down, each failover took 10 s longer](r2-new-failover-waits-for-the-archive.md)
- [A far leader gave up writes on an operator's old word](r2-new-far-leader-keeps-an-operators-word.md)
- [A far node stops before it has handed its groups over (open)](r2-new-far-node-hands-nothing-over.md)
- [A far node that stopped beside a dead one left no deposit](r2-new-far-node-leaves-no-deposit.md)
- [One boot with a fast clock dropped history that was to be kept](r2-new-fast-clock-prunes-the-archive.md)
- [An old primary served after a start, because its archive was slow](r2-new-first-look-gives-up-on-a-slow-archive.md)
- [Go refused arguments for a field that is not sent](r2-new-go-refuses-omitted-fields.md)
- [A folder that hung kept every other archive from being started](r2-new-hung-folder-bars-other-archives.md)
- [An import exited with 0 after the store had lost half of it](r2-new-import-outlasts-its-store.md)
- [Imports of JSON and CommonJS were not as in `tsc`'s output](r2-new-imports-of-json-and-commonjs.md)
- [A new project's copy of the SDK did not load](r2-new-init-leaves-out-files.md)
- [One replica that could not be compared held up all balancing and splitting](r2-new-kept-replica-blocks-balancing.md)
- [A late batch changed keys after a restore was abandoned](r2-new-late-batch-lands-after-abandon.md)
- [Events that were loaded did not come after `restore --abandon`](r2-new-abandon-strands-loaded-events.md)
- [A late head turned the archive off, and one loss hid earlier damage](r2-new-late-head-and-hidden-damage.md)
- [A promoted standby does not load a later shard again](r2-new-later-shard-is-not-loaded-again.md)
- [A standby that was promoted below version 25 noted no cut](r3-9-standby-promoted-below-25-notes-no-cut.md)
- [After a stall, a worker's next lease of events was far too long](r2-new-lease-after-a-stall.md)
- [After an outage, a listing waited 10 s though no key had a deadline](r2-new-listing-waits-for-no-deadline.md)
- [A load went on after its store had gone back](r2-new-load-goes-on-after-the-store-went-back.md)
- [A load that was ending opened without what a shard had lost](r2-new-load-that-was-ending-opens-with-half.md)
- [A retirement in the parent alone lost confirmed writes](r2-new-local-retirement-loses-writes.md)
- [Event loops starved on a slow store](r2-new-loops-starve-on-a-slow-store.md)
- [One lost record group stopped the event loops](r2-new-lost-group-stops-event-loops.md)
- [Requests that waited for a lost group stopped the rest of their flow](r2-new-lost-group-stops-its-flow.md)
- [The store's machine booted ahead, and keys and timers went at once](r2-new-machine-boots-ahead.md)
- [Fields that moved into the constructor changed their meaning](r2-new-moved-fields-change-meaning.md)
- [A namespace was another object in each file](r2-new-namespace-differs-in-each-file.md)
- [A new group seemed out of reach until it first answered](r2-new-new-group-seems-stuck.md)
- [`normalize` dropped a Hangul vowel](r2-new-normalize-drops-a-vowel.md)
- [A replaced primary's worker marks a new store as replaced](r2-new-old-worker-marks-a-new-store.md)
- [A standby of an earlier release was promoted with code that it ran wrongly](r2-new-older-standby-is-promoted-with-newer-code.md)
- [One failed block began a large cut again](r2-new-one-failed-block-restarts-a-cut.md)
- [One fast clock added its lead to every life](r2-new-one-fast-clock-lengthens-lives.md)
- [A machine with three store nodes outvoted a right worker](r2-new-one-machine-outvotes-a-right-worker.md)
- [The operator's clock ended the life of ids](r2-new-operators-clock-shortens-the-id-window.md)
- [A deploy took other files than Node does](r2-new-other-files-than-nodes.md)
- [A paused restore opened the cluster that a later run was still loading](r2-new-paused-restore-ends-a-later-one.md)
- [`restore --keep-closed` said that all was restored, with keys missing](r2-new-keep-closed-misses-a-store-that-went-back.md)
- [A restart of PostgreSQL ran events' leases down](r2-new-postgres-restart-runs-leases-down.md)
- [A primary that had read the claim served briefly when its store was back](r2-new-primary-serves-when-its-store-is-back.md)
- [Private fields in a `WeakMap` were left out of a value](r2-new-private-fields-in-a-weak-map.md)
- [`standby promote` ended before every worker had the code](r2-new-promote-ends-before-workers-have-code.md)
- [A promoted standby that went back was closed for good](r2-new-promoted-standby-forgets-its-promotion.md)
- [A proxy could change which workflow a client ran](r2-new-proxy-changes-a-runs-name.md)
- [Closing a Python client took a timeout for each loop](r2-new-python-close-waits-for-each-loop.md)
- [A primary that could only read its archive never stopped, after a gap](r2-new-read-only-primary-after-a-gap.md)
- [A reboot during a founding stranded the new group](r2-new-reboot-during-a-founding.md)
- [A redo took the dead letters of another cluster's deployment](r2-new-redo-takes-a-namesakes-letters.md)
- [A standby that opened again still overwrote an intact shard](r2-new-reopened-standby-overwrites-an-intact-shard.md)
- [A standby opened again with old code, and without archived payments](r2-new-reopened-standby-runs-old-code.md)
- [A standby could not open again once the archive had dropped its cut](r2-new-reopened-standby-stays-closed.md)
- [`require` ran a module early, or fell back in silence](r2-new-require-runs-early-or-falls-back.md)
- [A standby behind a gap could not be promoted after its store restarted](r2-new-restart-behind-a-gap-bars-promotion.md)
- [`stores spread` hung once every founder had been created again](r2-new-spread-hangs-after-a-second-creation.md)
- [Text outside the blocks of a certificate file is misjudged](r2-new-comments-in-certificate-files.md)
- [A `revoked.pem` in base64 revoked nothing](r3-11-revoked-pem-revokes-nothing.md)
- [An event loop made 100 payouts 200 times](r3-15-event-loop-outlasts-its-lease.md)
- [A log that nobody read hung a node](r3-16-blocked-log-hangs-a-node.md)
- [A standby whose shard was loaded again lacks events or timers](r2-new-reloaded-shard-lacks-messages.md)
- [A restore could not go on once its time lay in a gap](r2-new-restore-cannot-go-on-after-a-gap.md)
- [A restore took a time in the first half second of a gap](r2-new-restore-into-the-start-of-a-gap.md)
- [`restore --to` stopped at cuts that were dated ahead](r2-new-restore-stops-at-a-clock-that-was-ahead.md)
- [A restore took a cut from before a fast clock was put right](r2-new-restore-takes-a-cut-dated-ahead.md)
- [A client that changed directory believed a revoked certificate](r2-new-revoked-after-a-change-of-directory.md)
- [The SDKs passed over a revocation in the trusted form](r2-new-revoked-in-the-trusted-form.md)
- [One certificate with trust settings blocked every revocation](r2-new-trust-settings-block-revocations.md)
- [Python sent its token to a revoked key](r2-new-python-believes-a-revoked-key.md)
- [A CRL was taken, and revoked nothing](r2-new-crl-revokes-nothing.md)
- [Running clients did not learn of a new authority](r2-new-sdks-keep-an-old-authority.md)
- [A file beside the project got other settings than `tsc`'s](r2-new-shared-file-gets-another-tsconfig.md)
- [After a boot with a slow clock, a restore to an earlier time gave later data](r2-new-slow-clock-spoils-earlier-restores.md)
- [On a very slow cluster, no consumer got any event](r2-new-slow-consumers-starve.md)
- [On a slow S3, a planned promotion leaves neither cluster serving for minutes](r2-new-slow-s3-prolongs-a-promotion.md)
- [A store with a slow clock stalled, and right workers cut lives short](r2-new-slow-store-that-stalls.md)
- [A slow worker refused the retry of a commit, and misdated dead letters](r2-new-slow-worker-refuses-a-retry.md)
- [A stream of smaller requests kept every larger one from being parsed](r2-new-smaller-requests-starve-larger.md)
- [Some slips with times still pass](r2-new-some-slips-with-times-pass.md)
- [A length in place of a deadline deleted the key](r3-5-length-deletes-the-key.md)
- [A plain counter gave every run the same id](r3-6-plain-counter-repeats.md)
- [Three things ran otherwise than by `tsc` and Node](r3-12-not-as-tsc.md)
- [The testbed hid a timer's exception](r3-15-testbed-hides-a-timers-exception.md)
- [Projects that ran rightly were refused](r2-new-sound-projects-are-refused.md)
- [Once clocks had been ahead, PostgreSQL's view had null for keys with deadlines](r2-new-sql-view-hides-sheltered-values.md)
- [After the primary's clock was ahead, a stuck standby showed no lag](r2-new-standby-hides-its-lag.md)
- [A copy's timeline with no base held up a promotion](r2-new-stray-timeline-bars-promotion.md)
- [The archive went wrong after the first shard was restored](r2-new-the-archive-after-the-first-shard-goes-back.md)
- [The feed lacked the first second after the archive was started over HTTP](r2-new-the-feed-lacks-its-first-second.md)
- [A time in seconds deleted a key, or ran a timer at once](r2-new-time-in-seconds-deletes-the-key.md)
- [After a pause, a timer finds a key gone though its `tx.now` is before the deadline](r2-new-timer-finds-a-key-gone.md)
- [A timer that was tried while every clock was ahead waits for that time](r2-new-timer-leased-while-ahead.md)
- [Python refused an authority in the trusted form](r2-new-trusted-certificate-form-refused.md)
- [`--create` vouched for a lost disk](r2-create-vouches-for-a-lost-disk.md)
- [A late keeper replaced a base with another list of pages](r2-new-two-bases-under-one-name.md)
- [An old copy of the store took the archive, and a restore gave its state](r3-04-stale-copy-gets-the-archive.md)
- [A restore to a time within an outage gave an older state](r5-2-restore-gives-an-older-state.md)
- [A clean stop left payments out of the archive](r5-2-clean-stop-leaves-commits-out.md)
- [A burst of large writes made a gap, with no fault](r5-2-burst-makes-a-gap.md)
- [A live worker that was fenced made a gap](r5-2-fenced-worker-makes-a-gap.md)
- [After a loss of power, the old primary could not show the lost payments](r5-2-old-primary-hides-lost-payments.md)
- [A second copy of a write could spoil an object, and such copies had no bound](r5-2-second-copy-replaces-an-object.md)
- [A half-loaded cluster gave exports, and its queues were checked](r3-09-half-loaded-cluster-answers.md)
- [A second restore of an archive revived a revoked token](r3-11-archive-gives-its-tokens-unasked.md)
- [`tx` ignored extra arguments, and `workflow` unknown members](r2-new-tx-ignores-extra-arguments.md)
- [The recipe to undo a deploy failed on secured clusters](r2-new-undo-recipe-has-one-token.md)
- [Listings and exports left out keys whose renewal was still waiting](r2-new-waiting-renewal-hides-live-keys.md)
- [Watches of a slow query were refused far below their limits](r2-new-wide-watches-are-refused.md)
- [A worker forgot a standby's claim at a failover](r2-new-worker-forgets-the-claim.md)
- [Three ways round the other workers, for a machine that booted with a wrong clock](r2-new-wrong-clock-at-a-boot.md)
- [What these fixes cost together](r2-what-the-fixes-cost.md)
- [An emptied PostgreSQL database passed for a new cluster](r3-8-empty-database-is-a-new-cluster.md)
- [Workers counted PostgreSQL standbys that they had not checked](r3-8-postgres-counts-what-it-has-not-checked.md)
- [Runs acted on deadlines by a time that was out of date](r3-07-runs-act-on-an-old-time.md)
- [One machine's clock was believed by itself](r3-13-one-machines-clock.md)
- [A standstill of a worker's clocks shortened lives, and showed keys late](r3-13-standstill-shortens-lives.md)
- [A run that waited wrote a hold that had already ended](r5-5-waiting-run-loses-its-ttl.md)
- [Under an id window, a once-only timer ran again](r5-5-timer-id-is-forgotten.md)
- [One fast machine set the id horizon days ahead](r5-5-horizon-set-days-ahead.md)
- [One machine passed for several clocks](r5-5-one-machine-passes-for-several.md)
- [A reading was counted on by one machine's clock](r5-5-reading-is-counted-on.md)
- [A listing showed an expired key again](r5-5-listing-shows-an-expired-key.md)
- [A timer waited for a slow worker's clock](r5-5-timer-waits-for-a-slow-worker.md)
- [A worker that booted in 1970 aborted sound payments](r5-5-boot-in-1970-aborts.md)
- [With no fault, a store node's log fills its disk, and the node may never start again](r5-disks-log-rewrite-fills-the-disk.md). **Open.**
- [A replica whose snapshot does not fit says that it is ready](r5-disks-replica-that-cannot-catch-up-is-ready.md). **Open.**
- [Beside a hung disk, a node that every write needs fills with no write refused](r5-disks-no-write-is-refused-beside-a-hung-disk.md). **Open.**
- [One wrong clock makes a restore give another time than was asked for](r5-dates-restore-goes-by-one-wrong-clock.md). **Open.**
- [A promotion names a time that is later than the payments that it lost](r5-dates-promotion-names-a-time-after-its-losses.md). **Open.**
- [After one boot with a fast clock, the archive hides its losses and prunes nothing](r5-dates-one-fast-boot-blinds-the-archive.md). **Open.**
- [The feed's `--until` ends early at a leap of the store's clock](r5-dates-feed-ends-early-at-a-leap-of-the-clock.md). **Open.**
- [One worker's fast clock ends a token at the others, and at that worker even once it is put right](r5-dates-one-fast-clock-ends-a-token-everywhere.md). **Open.**
- [A promotion or a restore drops good tokens by one worker's fast clock](r5-dates-promotion-drops-tokens-by-one-fast-clock.md). **Open.**
- [The audit log misdates the calls at a worker whose clock is slow](r5-dates-audit-hides-calls-at-a-slow-worker.md). **Open.**
- [The feed loses the name of a token that came and went during an outage of the archive](r5-feed-caller-is-lost-in-an-outage-of-the-bucket.md). **Open.**
- [A cut between two large zones stopped the third](r3-16-cut-between-large-zones.md)
- [A burst of large writes took gigabytes](r3-16-burst-of-large-writes.md)
- [Our own clients gave an old id a new time, and paid twice](r3-2-old-id-gets-a-new-time.md)
- [A retry was told `committed` by a query, though its payment had aborted](r3-3-query-ignores-its-id.md)
- [A proxy that retried a 503 paid twice](r3-15-retrying-proxy-pays-twice.md)
- [A rollback dropped newer workflows in silence](r3-15-rollback-drops-workflows.md)
- [One request made a rehearsal take gigabytes](r5-8-rehearsal-takes-gigabytes.md)
- [Counters in a module were missed, and sound code was aborted](r5-8-counters-are-missed-and-sound-code-aborted.md)
- [A counter committed in silence beside a large page](r5-8-counter-is-missed-beside-a-large-page.md)
- [A validator that a package had compiled aborted payments](r5-8-compiled-validator-aborts-payments.md)
- [A count of wrong PINs started again after each throw](r5-8-count-is-missed-in-a-run-that-throws.md)
- [`localeCompare` with a locale aborted its run](r5-8-locale-compare-aborts-its-run.md)
- [A plugin of dayjs could not be deployed](r5-8-dayjs-plugin-is-refused.md)
- [A re-export kept a stale CommonJS value](r5-8-reexport-keeps-a-stale-value.md)
- [The dashboard paid twice, and showed one token's data to the next](r3-15-dashboard-pays-twice.md)
- [The dashboard paid twice, and asked with old figures](r5-1-dashboard-pays-twice-and-misleads.md)
- [Event loops acknowledged events that no handler had finished](r5-loops-acknowledge-unfinished-events.md)
- [Loops ended at the refusal of a JWT that had been replaced](r5-loops-end-at-a-stale-exchange.md)
- [A history with no timeout never came](r5-loops-history-hangs-with-no-timeout.md)
- [An SDK called a committed payment refused](r5-1-committed-payment-is-refused.md)
- [One name for two clusters paid at both](r5-1-one-name-pays-at-two-clusters.md)
- [An SDK stayed at a replaced primary, or left a live one](r5-1-sdk-stays-or-leaves-wrongly.md). **Open in part.**
- [A proxy that removed both copies of a name could change it](r5-1-stripping-proxy-goes-unnoticed.md). **Open in part.**
- [A deploy said that it had failed, and its code was live](r5-1-live-deploy-is-reported-as-failed.md). **Open in part.**
- [The chart's job took a store's majority down](r5-11-chart-takes-a-majority-down.md)
- [Clients stopped at a legal value, or at a fault that would pass](r5-16-clients-stop-at-a-legal-value.md)
- [Clients lost track of their name's addresses](r5-17-clients-lose-track-of-a-name.md)
- [The store's commands lost more than their operator was told](r3-10-commands-lose-more-than-they-say.md).
- [A group started empty once every placement map was lost](r3-lost-map-starts-a-group-empty.md)
- [A split amid a fork mixes the two histories](r3-split-amid-a-fork.md)
- [Removed nodes undid a restore, and a running worker wrecked one](r5-7-removed-nodes-undo-a-restore.md)
- [Before finalizing, removed nodes still undo a restore](r5-7-removed-nodes-undo-a-restore-before-finalizing.md). **Open.**
- [After a restore, removed nodes stop a node that is in use](r5-7-removed-nodes-stop-a-node-in-use.md). **Open.**
- [Going on without a node dealt the leaders again](r5-7-going-on-deals-the-leaders-again.md)
- [Going on without one node gave up another's only copy](r5-7-go-on-without-gives-up-another-node.md)
- [A parent that went back to before a split lost later writes](r5-7-parent-goes-back-and-loses-later-writes.md)
- [`stores replace` said that an only copy could go](r5-7-commands-give-up-an-only-copy.md)
- [PostgreSQL's tables were checked once, and its standbys now and then](r5-7-unlogged-table-passes-under-running-workers.md)
- [A lock on one PostgreSQL table stalls every call](r5-7-lock-on-one-table-stalls-every-call.md). **Open.**
- [A timer that was set again for later ran at its first time](r5-7-timer-runs-at-its-first-time.md)
- [A leader truncated committed entries of a forked log, before the fork was found](r3-forked-log-is-truncated.md)
- [What these fixes cost](r3-what-the-fixes-cost.md)
- [A query was refused, though another copy paid under its id](r3-query-refused-though-its-id-paid.md)
- [A workflow's own abort was taken for a failure, and a trial made the payment](r5-4-own-abort-is-taken-for-a-failure.md)
- [A trial's check passed code that was never compared, and its counts were wrong](r5-4-check-passes-untried-code.md)
- [A plain deploy stopped a newer trial, and a timer was used up on a query](r5-4-deploy-stops-a-trial-and-timer-runs-a-query.md)
- [After a promotion, readers stayed on the old primary, and looked healthy](r5-3-readers-stay-on-the-old-primary.md)
- [A mirror logged half transactions, and behind a pooler wrote in another's tables](r5-3-mirror-logs-halves-and-strays.md)
- [Two commands took an id in quotes for another id](r5-quoted-id-in-commands.md)
- [What the fixes of the archive and of clocks broke, or left](r5-2-5-left-by-the-fixes.md)
- [The feed gave nothing for a time that was no longer kept](r3-feed-until-a-pruned-time.md)
