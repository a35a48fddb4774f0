# The latest check of every promise

The verdicts on [the list of promises](../docs/promise-list.md), from [`tools/promise-check`](../tools/promise-check/README.md).
Every node was its own process, on one machine, and each part below was run once, at `0c3efaf`. The formats' probes compared it with `7d5cfc5`.
Up to `b36cf9b` only docs, tests and a comment changed. The two tests that the list gained, and the one that changed, were run there.
The machine was crowded, with a load average of up to 271 on 32 cores, so the runs sent fewer jobs than they would alone. `bench` ran last, when it was nearly idle.

No check failed. A row marked `known issue` is broken all the same: it names a test that is expected to fail, and that [the known issues](../docs/known-issues.md) or [the fault model](../docs/fault-model.md#what-an-operator-must-never-do) explain.
One marked `mended since` was a known issue in that run, and no longer names such a test. Those of P65 and P106 passed at `b3a74d71`. The other six rows were not checked again.

- In `faults:endure` one timer ran early by the checker's clock, while a worker's clock was set wrong. [That is allowed](../docs/reference/events.md), since `afterMs` counts from one worker's clock.
- The longest recovery, 51 s in `faults:five-replicas`, followed the loss of two disks. The cluster answered all the while.

Later commits, and the rows from P124 on, have had no whole run. [In most of one](verify.md#the-long-checks-at-0df8881f), `faults:disks` failed on recovery. [A shorter, independent check](verify.md#an-independent-check-of-the-changes-since-679eb3a4) of `b3a74d71`, `240a58f2` and `71e198ce` found no broken promise,
in 225 faults and 2.3 million commits, secured, on both stores. It covered the five promises, split values, watches, the feed, restores, a standby, healing, and the upgrade from `b160eb71`.

<!-- `tools/promise-check/run --record` writes the rest of this page. -->

## What was run

| Part | Commit | Seconds | Verdict | Seen |
|---|---|---|---|---|
| `bench:paused-owner` | `0c3efaf` | 44 | held | the books balance; served again after 1.9 s |
| `bench:storms` | `0c3efaf` | 135 | held | the books balance; storm-wake took the worst p99 from 4 to 6 ms; storm-reroute took the worst p99 from 4 to 5 ms; storm-flood took the worst p99 from 5 to 8 ms |
| `faults:clocks` | `0c3efaf` | 266 | held | 42 faults; recoveries within 4 s; store nodes within 175 MiB |
| `faults:delays` | `0c3efaf` | 311 | held | 37 faults; 42,907 jobs; recoveries within 7 s; store nodes within 258 MiB |
| `faults:disks` | `0c3efaf` | 314 | held | 26 faults; 84,898 jobs; recoveries within 5 s; store nodes within 302 MiB |
| `faults:endure` | `0c3efaf` | 312 | held | 25 faults; 86,009 jobs; allowed by a wrong clock: 4: timer early by our clock, 1 times; recoveries within 4 s; store nodes within 253 MiB |
| `faults:far-apart` | `0c3efaf` | 401 | held | 23 faults; 20,704 jobs; recoveries within 33 s; store nodes within 155 MiB |
| `faults:five-replicas` | `0c3efaf` | 353 | held | 19 faults; 95,660 jobs; recoveries within 51 s; store nodes within 330 MiB |
| `faults:long-pauses` | `0c3efaf` | 296 | held | 11 faults; 89,415 jobs; recoveries within 7 s; store nodes within 260 MiB |
| `faults:many-workers` | `0c3efaf` | 349 | held | 44 faults; 85,443 jobs; recoveries within 5 s; store nodes within 293 MiB |
| `faults:more-nodes` | `0c3efaf` | 298 | held | 44 faults; 129,280 jobs; recoveries within 6 s; store nodes within 240 MiB |
| `faults:reshaping` | `0c3efaf` | 345 | held | 49 faults; 141,233 jobs; recoveries within 4 s; store nodes within 318 MiB |
| `faults:restless` | `0c3efaf` | 590 | held | 169 faults; 83,474 jobs; every forgery caught; recoveries within 9 s; store nodes within 282 MiB |
| `faults:shortages` | `0c3efaf` | 328 | held | 37 faults; 141,246 jobs; recoveries within 8 s; store nodes within 307 MiB |
| `postgres:deposed` | `0c3efaf` | 90 | held | kept    5. delays end, and aborts have no effects |
| `postgres:outside` | `0c3efaf` | 331 | held | 27 faults; 174,935 jobs |
| `postgres:shards` | `0c3efaf` | 270 | held | 25 faults; 84,666 jobs |
| `postgres:verify` | `0c3efaf` | 109 | held | kept    5. delays end, and aborts have no effects |
| `power:dev` | `0c3efaf` | 95 | held | 15 cuts; 6,375 commits; 122,705 keys; nothing set aside |
| `power:five-replicas` | `0c3efaf` | 154 | held | 15 cuts; 458 commits; 21,087 keys; nothing set aside |
| `power:moves` | `0c3efaf` | 170 | held | 14 cuts; 6 `stores` commands; 845 commits; 41,657 keys; nothing set aside |
| `power:one-replica` | `0c3efaf` | 96 | held | 19 cuts; 2,202 commits; 112,355 keys; nothing set aside |
| `power:three-replicas` | `0c3efaf` | 158 | held | 13 cuts; 947 commits; 44,098 keys; nothing set aside |
| `probe:access` | `0c3efaf` | 31 | held | 260 expectations |
| `probe:bad-input` | `0c3efaf` | 28 | held | 573 expectations |
| `probe:certificates` | `0c3efaf` | 23 | held | 8 expectations |
| `probe:clocks` | `0c3efaf` | 46 | held | 15 expectations |
| `probe:deleted-keys` | `0c3efaf` | 14 | held | 1 expectations |
| `probe:deploys` | `0c3efaf` | 19 | held | 12 expectations |
| `probe:descriptors` | `0c3efaf` | 15 | held | 6 expectations |
| `probe:dev` | `0c3efaf` | 6 | held | 4 expectations |
| `probe:each` | `0c3efaf` | 15 | held | 2 expectations |
| `probe:event-leases` | `0c3efaf` | 48 | held | 3 expectations |
| `probe:folders` | `0c3efaf` | 12 | held | 13 expectations |
| `probe:forgotten-ids` | `0c3efaf` | 12 | held | 1 expectations |
| `probe:formats` | `0c3efaf` | 44 | held | 20 expectations |
| `probe:giving-up` | `0c3efaf` | 25 | held | 5 expectations |
| `probe:ids` | `0c3efaf` | 3 | held | 36 expectations |
| `probe:imports` | `0c3efaf` | 24 | held | 13 expectations |
| `probe:leases` | `0c3efaf` | 49 | held | 1 expectations |
| `probe:limits` | `0c3efaf` | 11 | held | 39 expectations |
| `probe:listing` | `0c3efaf` | 57 | held | 183 expectations |
| `probe:memory` | `0c3efaf` | 19 | held | 2 expectations |
| `probe:no-majority` | `0c3efaf` | 11 | held | 68 expectations |
| `probe:old-backup` | `0c3efaf` | 33 | held | 43 expectations |
| `probe:overload` | `0c3efaf` | 27 | held | 6 expectations |
| `probe:ping-pong` | `0c3efaf` | 34 | held | 6 expectations |
| `probe:reporting` | `0c3efaf` | 20 | held | 7 expectations |
| `probe:restores` | `0c3efaf` | 33 | held | 31 expectations |
| `probe:routes` | `0c3efaf` | 7 | held | 6 expectations |
| `probe:sdks` | `0c3efaf` | 49 | held | 3 expectations |
| `probe:stopping` | `0c3efaf` | 11 | held | 4 expectations |
| `probe:syncs` | `0c3efaf` | 16 | held | 4 expectations |
| `probe:values` | `0c3efaf` | 16 | held | 92 expectations |
| `sabotage:no-sync` | `0c3efaf` | 16 | held | caught, as it must be: after cut 5 (all, at no flush, keeping 30%): client 3's step 112 followed a commit: 200 {'status': 'committed', 'result': 101} |
| `sabotage:old-disks` | `0c3efaf` | 72 | held | caught, as it must be: 1 commits survive, 2 strict serializability, 3 no stale writes, 4 at most once, 5 aborts have no effects, backups and exports, dead letters, events and timers |

And 271 of the project's own tests, at `0c3efaf1`, `b36cf9b2`.

## Each row

Of 123 rows: 102 held, 13 known issue, 8 mended since.

| Row | Verdict | By |
|---|---|---|
| P1 | held |  |
| P2 | held |  |
| P3 | held |  |
| P4 | held |  |
| P5 | held |  |
| P6 | held |  |
| P7 | held |  |
| P8 | held |  |
| P9 | held |  |
| P10 | held |  |
| P11 | held |  |
| P12 | known issue | `old_disks_revive_no_group_while_cut_off_from_all_who_know_of_the_move`, `a_copy_of_a_running_node_loses_no_write_though_all_who_know_better_are_down` |
| P13 | known issue | `old_disks_revive_no_group_while_cut_off_from_all_who_know_of_the_move`, `a_copy_of_a_running_node_loses_no_write_though_all_who_know_better_are_down`, `a_child_that_goes_on_from_an_old_copy_of_a_disk_loses_no_key_from_before_it` |
| P14 | held |  |
| P15 | held |  |
| P16 | mended since |  |
| P17 | held |  |
| P18 | held |  |
| P19 | held |  |
| P20 | held |  |
| P21 | held |  |
| P22 | held |  |
| P23 | held |  |
| P24 | held |  |
| P25 | held |  |
| P26 | held |  |
| P27 | held |  |
| P28 | held |  |
| P29 | held |  |
| P30 | held |  |
| P31 | held |  |
| P32 | held |  |
| P33 | held |  |
| P34 | held |  |
| P35 | held |  |
| P36 | held |  |
| P37 | held |  |
| P38 | held |  |
| P39 | held |  |
| P40 | held |  |
| P41 | held |  |
| P42 | held |  |
| P43 | held |  |
| P44 | held |  |
| P45 | held |  |
| P46 | held |  |
| P47 | held |  |
| P48 | held |  |
| P49 | held |  |
| P50 | held |  |
| P51 | held |  |
| P52 | held |  |
| P53 | held |  |
| P54 | held |  |
| P55 | held |  |
| P56 | held |  |
| P57 | held |  |
| P58 | held |  |
| P59 | held |  |
| P60 | held |  |
| P61 | held |  |
| P62 | held |  |
| P63 | known issue | `each_ends_a_repeated_job_though_no_run_lasts_as_long_as_a_listing` |
| P64 | held |  |
| P65 | mended since |  |
| P66 | known issue | `nodes_that_are_300_ms_apart_commit`, `a_founder_may_be_created_again_while_the_founders_run_two_at_a_time` |
| P67 | held |  |
| P68 | held |  |
| P69 | held |  |
| P70 | known issue | `a_parent_frees_a_dead_tenures_keys_while_a_child_that_it_is_filling_is_out` |
| P71 | known issue | `a_move_ends_though_the_load_keeps_every_disk_busy`, `a_hung_node_is_replaced_though_another_cannot_keep_up` |
| P72 | known issue | `a_child_that_goes_on_from_an_old_copy_of_a_disk_loses_no_key_from_before_it` |
| P73 | held |  |
| P74 | held |  |
| P75 | held |  |
| P76 | held |  |
| P77 | held |  |
| P78 | held |  |
| P79 | held |  |
| P80 | known issue | `a_leader_keeps_its_log_short_while_a_snapshot_is_on_its_way` |
| P81 | held |  |
| P82 | known issue | `a_burst_does_not_time_out_when_its_link_slows_down` |
| P83 | held |  |
| P84 | held |  |
| P85 | held |  |
| P86 | held |  |
| P87 | held |  |
| P88 | mended since |  |
| P89 | held |  |
| P90 | held |  |
| P91 | held |  |
| P92 | held |  |
| P93 | held |  |
| P94 | held |  |
| P95 | known issue | `a_worker_that_is_cut_off_from_a_shard_answers_nothing_once_that_is_restored` |
| P96 | mended since |  |
| P97 | known issue | `a_worker_that_is_cut_off_from_a_shard_answers_nothing_once_that_is_restored` |
| P98 | mended since |  |
| P99 | held |  |
| P100 | mended since |  |
| P101 | held |  |
| P102 | held |  |
| P103 | held |  |
| P104 | held |  |
| P105 | held |  |
| P106 | mended since |  |
| P107 | held |  |
| P108 | held |  |
| P109 | held |  |
| P110 | held |  |
| P111 | held |  |
| P112 | held |  |
| P113 | held |  |
| P114 | held |  |
| P115 | known issue | `a_parent_frees_a_dead_tenures_keys_while_a_child_that_it_is_filling_is_out` |
| P116 | held |  |
| P117 | known issue | `batches_wait_for_workers_that_drain_very_slowly` |
| P118 | held |  |
| P119 | held |  |
| P120 | held |  |
| P121 | mended since |  |
| P122 | held |  |
| P123 | held |  |
