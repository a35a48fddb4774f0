# Three independent checks of `4ff888ae`

Three testers, all of them models, each used one side of the release as its users would. They shared a machine of 8 cores with other work, so none judged speed.
The figures here are from their reports. Their loads and records were not kept. Each bug that is linked below has a part of [`tools/promise-check`](../tools/promise-check/README.md) that shows it.

| Tester | Bugs | Which |
|---|---|---|
| The core | 3 | All about disks: [a log that fills one](bugs/r5-disks-log-rewrite-fills-the-disk.md), [a false `ready`](bugs/r5-disks-replica-that-cannot-catch-up-is-ready.md), [no refusal beside a hung one](bugs/r5-disks-no-write-is-refused-beside-a-hung-disk.md). No acknowledged write was lost, and no answer was wrong. |
| Operations | 7 | Each takes one wrong clock: [a restore's time](bugs/r5-dates-restore-goes-by-one-wrong-clock.md), [a promotion's time](bugs/r5-dates-promotion-names-a-time-after-its-losses.md), [a blind archive](bugs/r5-dates-one-fast-boot-blinds-the-archive.md), [the feed's end](bugs/r5-dates-feed-ends-early-at-a-leap-of-the-clock.md), [a refused token](bugs/r5-dates-one-fast-clock-ends-a-token-everywhere.md), [a dropped token](bugs/r5-dates-promotion-drops-tokens-by-one-fast-clock.md), [the audit log's dates](bugs/r5-dates-audit-hides-calls-at-a-slow-worker.md). |
| Connectors | 7 | [A caller's name is lost](bugs/r5-feed-caller-is-lost-in-an-outage-of-the-bucket.md), and the six below, in the clients and commands. |

The connectors' other six, as they were at `4ff888ae`:

| Bug | Rows |
|---|---|
| A Python event loop that was entered again acknowledged the event whose handler had raised | P46, P255 |
| Python's `close()`, from another thread or task, acknowledged an event that had been put off | P46 |
| A forked Python child's `close()` released its parent's events, which were handled twice within a lease | P47, P310 |
| Loops ended, and calls failed, at the refusal of an exchange whose JWT had since been replaced | P255, P335 |
| `history` asked again for ever if it had no timeout | |
| An id in quotes found no dead letter or failure, and made `each` do every key again | P125 |

## What held

### The core

A recorded load ran on ext4 images, with hung and full disks, power cuts, delayed and narrow links, and `RLIMIT_DATA`.

| Run | Requests | Commits | Faults | Result |
|---|---|---|---|---|
| The first | 31,565 | 12,914 | 24 | All held. The checker caught all 16 forged records. |
| Zones 40 ms apart | 37,399 | 428 | 14, with a power cut of two nodes | Held, but no feed or restore was compared, and nothing committed after 30 s. |
| Two more | | | | Not checked. One met the documented gap after a majority's power cut, and the other ran out of time. |

A disk that hung for 40 s, on each of two nodes in turn, failed no payment. A trial that compared equal code showed no difference in 8,900 runs, and the feed named only the current code.

**The record covered**, in whole or in part, these rows of [the list](../docs/promise-list.md): P1 to P11, P20 to P22, P24, P27, P30, P31, P38, P42, P45 to P47, P49, P50, P53, P55 to P57, P60, P104, P142, P145, P147 to P149, P156, P182, P212, P215, P221, P225 to P227, P307, P311, P322, P339, P341, P343 and P345 to P347.
It also covered six statements of the manual that the tester counted apart from the list.

**It did not cover** any other row. That leaves out wrong clocks, old disks, the id window, PostgreSQL, standbys, upgrades and the rows about speed. The tester did not confirm that any key was split in these runs.
The other two testers named no rows for what held.

### Operations

Each was run once.

| Load | Size | Result |
|---|---|---|
| Many topics, through a backup, the archive, a promotion, a restore of a restore, and PostgreSQL | 40,000 topics | The 303 that were sampled in each copy held. |
| A standby that spread to 64 groups across a gap and its promotion, and was then rebooted. A restore during a spread to 128. | 1,528 runs | All keys and events were there. |
| Full disks under the archive's folder, a standby and a restore | 3,333 runs and 32 squeezes, of which 3 failed to remount | All three copies were exact. |
| Wrong clocks, on both stores | 3,007 payments, and 38 leaps or drifts | No gap. The feed, the promotion and a restore of the latest time were whole. |
| A store that boots an hour behind, on both stores | | The feed and `get --at` were right. |

Not tried: upgrades, for want of a build of `bb3b0a76`; S3; PostgreSQL's own full disk; and a store's clock that stands still.

### Connectors

| Load | Size | Result |
|---|---|---|
| Trials from four SDKs, with the archive on S3 | 10,736 runs, 10 trials, 15 faults of nodes, 8 kills of a mirror and 1 crash of PostgreSQL | The feed's deployments, 27,658 lines of history, 600 past values and 144 samples of the mirror were right. |
| Token files in Go and Java, with revocations | 3,395 payments, 34 rotations and 5 faults | No error |
| Histories on a flaky bucket, pruned every few seconds | 2,105 runs and 606 failed reads | No wrong value or false gap. But with 5% of reads failing, 19 of 24 `history` commands failed outright. |
| Mirrors that start at once on a new schema | 12 pairs | None exited. |

## Leads that are left

None is confirmed as a bug.

**The core**

- With equal clocks and links delayed by 50 or 130 ms each way, workers log that the store's clock and theirs disagree, and tell the operator to set the clocks. They also log that only one machine's clock has been heard since the store restarted, once with no restart.
- After a majority's power cut over such links, service took 40 s or more to return. More faults followed, and the machine's load was 30 to 146, so that was not judged.
- Memory was limited only by `RLIMIT_DATA`, which once aborted a store node, as [a failed allocation does](shortages.md). No cgroup's limit was tried.

**Operations**

- A standby's lag goes by the cuts' dates, so a primary with a fast clock may hide that much lag.
- If the archive's folder is full, a shorter `--keep` seems to free nothing until a new base fits (`bases::keep`).
- `tokens create --expires` goes by the clock of the machine that runs the command.
- `certs rotate` replaces `ca.key` before `ca.pem`, and a full disk can stop it between the two.

**Connectors**, from reading only

- Java's `Worker.attemptGreeted` uses a connection that has just opened without checking its token.
- A Java handler that swallows an interrupt outlives `consumeAsync(...).cancel`.
- A mirror's load never ends if it takes longer than its JWT lives.
- The first history waits for a write of `index-wanted`, so it may time out if the bucket's writes hang.

## The checks of the fixes

Six more models each read a batch of fixes, and tried it on real processes for about 25 minutes. They also read each test that had changed.

| Fixes of | Finds | Of those, made or worsened by the fix | Where they are recorded |
|---|---|---|---|
| Trials, a replaced primary and the mirror | 4 | 1 | [Aborts](bugs/r5-4-own-abort-is-taken-for-a-failure.md), [the check](bugs/r5-4-check-passes-untried-code.md), [the old primary](bugs/r5-3-readers-stay-on-the-old-primary.md) |
| The archive | 2 | 1 | [What they left](bugs/r5-2-5-left-by-the-fixes.md) |
| Clocks | 4 | 3 | The same |
| The store | 2 | 0 | The `r5-7` entries in [the bugs](bugs/README.md) |
| Clients | 7 | 1 | The `r5-1` entries |
| State in a module | 5 | 3 | The `r5-8` entries |

Nobody has checked the fixes of those finds, nor the chart's.

They judged these changed tests to be weaker, and those have not been put back:

- `a_later_base_that_is_dated_behind…` gained two cuts, since a last cut whose date leaps is now refused.
- `only_runs_with_deadlines_wait…` no longer demands that a long life does not wait. P70 and P325 gave that up, to keep a pause from shortening such a life.
- `the_workers_of_one_host…` groups by boot id, and no longer by address.
- Two tests of rehearsals run only under version 26's rules.
- The power-cut check has two threads in only a third of its runs, and `each_does_every_key_once…` allows more time.

## What the fixes cost

`4ff888ae` and the merged fixes ran alternately on 32 quiet cores, three times each, with the books read. CPU is in µs for each settle, of workers and store together.

| Run | CPU before | CPU after | p99 before, ms | p99 after |
|---|---|---|---|---|
| `bench steady --tls --archive --scale 0.1 --rate 100000 --seconds 60` | 119, 122, 124 | 120, 120, 119 | 8.1, 41.0, 9.3 | 8.0, 8.3, 8.1 |
| `bench steady --tls --postgres 1 --scale 0.02 --rate 10000 --seconds 15` | 1309, 1294, 1292 | 1564, 1579, 1614 | 16.6, 15.6, 15.9 | 17.9, 18.8, 19.5 |

So our own store costs the same, and PostgreSQL 22% more. The likely cause is the check of its tables and standbys in each call, which was not measured by itself.
A burst of large writes ran at 11,000 to 12,000 a second and made a gap each time. It is now paced to 1,200 to 1,400 a second, and made none in two runs. Whether the bucket could take more is not known.
