# The latest check of every promise

The verdicts on [the list of promises](../docs/promise-list.md), from [`tools/promise-check`](../tools/promise-check/README.md).
Every node was its own process, on one machine, at `df8db358`, which has the last change to the product. Five parts ran at once, beside other tests.

**All 60 parts held.** `bench`, `tests` and the two probes of old formats were not run, so most rows below are `not checked`: they name only the project's own tests, which `make test` runs.
At `638abec9`, 59 had held, and `faults:clocks` had failed by a fault of its checker.

## Other checks of that program

| Check | Verdict |
|---|---|
| An independent record, with a checker of its own: 881,292 requests under 172 faults | The five promises held. Aimed trials found [a gap that is dated too late](bugs/r4-gap-begins-too-late.md), and a gap made by a worker that was only fenced. Both are known issues. |
| Fresh seeds of the engine's simulator: 1,000, and 600 with the archive | All passed |
| Fresh seeds of the store's: 100 for each of its 15 seeded tests | All passed |
| `make planted`, at `6c00adbd` | **Stopped about half way**, to free the machine. 264 checks caught their bugs, some under a load at which a check may fail by itself. `split-before-the-first-cut` was missed, and now has two seeds that catch it. |
| The tests of `verify`, at `25e4cd79` and a load of 300 to 400 | **11 of 30 failed**, by time-outs. One called 32 events lost, and all 32 were in their topic when its store was started again. With less load, all 30 passed, twice. |

## The earlier failure of `faults:clocks`

`leaseflow verify` found 29 keys "overdue" in a run in which one worker's clock had been an hour ahead. It took `tx.now` for the time. But [one clock ends no key's life](../docs/reference/events.md#the-stores-time), so that worker was right to show them.
The report gives two of the 29. Less the hour, they were seen 176 and 61 ms before their deadlines. The simulator has always taken the earlier of `tx.now` and the store's time.

Since `826dbf27`, a job that is dated after its own answer is judged by when it was sent. Every other job is judged as before.

| Program | Faults | Verdict |
|---|---|---|
| `638abec9` | Only wrong clocks, for 60 s | Failed in the same way, 100 times |
| `638abec9` with the mended checker | Only wrong clocks, for 120 s, with workers set ahead 12 times | held |
| The same | The failed run's seed, 607623, with 48 faults. No worker was set ahead, since the seed does not choose offsets. | held |

A false alarm is still possible if a clock is ahead by less than an answer is delayed. Its `now_ms` is then past the deadline by no more than that clock's error.

## Earlier checks

[In most of a run at `0df8881f`](verify.md#the-long-checks-at-0df8881f), `faults:disks` failed on recovery. [A shorter, independent check](verify.md#an-independent-check-of-the-changes-since-679eb3a4) of `b3a74d71`, `240a58f2` and `71e198ce` found no broken promise,
in 225 faults and 2.3 million commits, secured, on both stores. It covered the five promises, split values, watches, the feed, restores, a standby, healing, and the upgrade from `b160eb71`.

<!-- `tools/promise-check/run --record` writes the rest of this page. -->

## What was run

| Part | Commit | Seconds | Verdict | Seen |
|---|---|---|---|---|
| `faults:clocks` | `df8db358` | 261 | held | 53 faults; recoveries within 2 s; store nodes within 281 MiB |
| `faults:credentials` | `df8db358` | 136 | held | kept    5. delays end, and aborts have no effects |
| `faults:delays` | `df8db358` | 302 | held | 46 faults; 96,068 jobs; recoveries within 6 s; store nodes within 384 MiB |
| `faults:disks` | `df8db358` | 310 | held | 30 faults; 187,477 jobs; recoveries within 5 s; store nodes within 444 MiB |
| `faults:endure` | `df8db358` | 293 | held | 36 faults; 190,455 jobs; recoveries within 4 s; store nodes within 350 MiB |
| `faults:far-apart` | `df8db358` | 378 | held | 23 faults; 28,356 jobs; recoveries within 42 s; store nodes within 226 MiB |
| `faults:five-replicas` | `df8db358` | 316 | held | 41 faults; 146,233 jobs; recoveries within 16 s; store nodes within 626 MiB |
| `faults:long-pauses` | `df8db358` | 299 | held | 10 faults; 188,815 jobs; recoveries within 3 s; store nodes within 362 MiB |
| `faults:many-workers` | `df8db358` | 309 | held | 49 faults; 101,168 jobs; recoveries within 4 s; store nodes within 294 MiB |
| `faults:more-nodes` | `df8db358` | 298 | held | 45 faults; 161,562 jobs; recoveries within 4 s; store nodes within 274 MiB |
| `faults:reshaping` | `df8db358` | 316 | held | 46 faults; 168,756 jobs; recoveries within 5 s; store nodes within 403 MiB |
| `faults:restless` | `df8db358` | 503 | held | 180 faults; 152,618 jobs; every forgery caught; recoveries within 7 s; store nodes within 358 MiB |
| `faults:shortages` | `df8db358` | 313 | held | 41 faults; 175,419 jobs; recoveries within 10 s; store nodes within 324 MiB |
| `faults:witnesses` | `df8db358` | 328 | held | 15 faults; 184,082 jobs; recoveries within 13 s; store nodes within 324 MiB |
| `postgres:deposed` | `df8db358` | 78 | held | kept    5. delays end, and aborts have no effects |
| `postgres:outside` | `df8db358` | 279 | held | 36 faults; 319,096 jobs |
| `postgres:shards` | `df8db358` | 239 | held | 33 faults; 134,200 jobs |
| `postgres:tokens` | `df8db358` | 85 | held | kept    5. delays end, and aborts have no effects |
| `postgres:verify` | `df8db358` | 413 | held | kept    5. delays end, and aborts have no effects |
| `power:dev` | `df8db358` | 90 | held | 30 cuts; 27,494 commits; 123,029 keys; nothing set aside |
| `power:five-replicas` | `df8db358` | 97 | held | 25 cuts; 4,785 commits; 122,245 keys; nothing set aside |
| `power:moves` | `df8db358` | 97 | held | 26 cuts; 15 `stores` commands; 7,529 commits; 122,983 keys; nothing set aside |
| `power:one-replica` | `df8db358` | 90 | held | 26 cuts; 12,139 commits; 123,029 keys; nothing set aside |
| `power:three-replicas` | `df8db358` | 95 | held | 26 cuts; 8,872 commits; 123,029 keys; nothing set aside |
| `probe:access` | `df8db358` | 28 | held | 716 expectations |
| `probe:bad-input` | `df8db358` | 17 | held | 573 expectations |
| `probe:certificates` | `df8db358` | 13 | held | 8 expectations |
| `probe:clocks` | `df8db358` | 27 | held | 15 expectations |
| `probe:cuts` | `df8db358` | 12 | held | 2 expectations |
| `probe:deleted-keys` | `df8db358` | 8 | held | 1 expectations |
| `probe:deploys` | `df8db358` | 14 | held | 12 expectations |
| `probe:descriptors` | `df8db358` | 11 | held | 6 expectations |
| `probe:dev` | `df8db358` | 3 | held | 4 expectations |
| `probe:each` | `df8db358` | 6 | held | 2 expectations |
| `probe:event-leases` | `df8db358` | 44 | held | 3 expectations |
| `probe:failovers` | `df8db358` | 76 | held | 4 expectations |
| `probe:folders` | `df8db358` | 7 | held | 13 expectations |
| `probe:forgotten-ids` | `df8db358` | 6 | held | 1 expectations |
| `probe:frozen-watch` | `df8db358` | 12 | held | 2 expectations |
| `probe:giving-up` | `df8db358` | 21 | held | 5 expectations |
| `probe:ids` | `df8db358` | 2 | held | 36 expectations |
| `probe:imports` | `df8db358` | 9 | held | 13 expectations |
| `probe:leases` | `df8db358` | 46 | held | 1 expectations |
| `probe:limits` | `df8db358` | 3 | held | 39 expectations |
| `probe:listing` | `df8db358` | 51 | held | 318 expectations |
| `probe:memory` | `df8db358` | 10 | held | 2 expectations |
| `probe:no-majority` | `df8db358` | 14 | held | 68 expectations |
| `probe:overload` | `df8db358` | 22 | held | 6 expectations |
| `probe:ping-pong` | `df8db358` | 33 | held | 6 expectations |
| `probe:reporting` | `df8db358` | 18 | held | 7 expectations |
| `probe:restores` | `df8db358` | 15 | held | 31 expectations |
| `probe:revocations` | `df8db358` | 4 | held | 2 expectations |
| `probe:routes` | `df8db358` | 5 | held | 6 expectations |
| `probe:sdks` | `df8db358` | 47 | held | 3 expectations |
| `probe:slow-follower` | `df8db358` | 2 | held | 1 expectations |
| `probe:stopping` | `df8db358` | 4 | held | 4 expectations |
| `probe:syncs` | `df8db358` | 13 | held | 4 expectations |
| `probe:values` | `df8db358` | 5 | held | 92 expectations |
| `sabotage:no-sync` | `df8db358` | 31 | held | caught, as it must be: after cut 11 (all, flush 40 after -, keeping 0%): client 4's step 376 followed a commit: 200 {'status': 'committed', 'result': 375} |
| `sabotage:old-disks` | `df8db358` | 75 | held | caught, as it must be: 1 commits survive, 2 strict serializability, 3 no stale writes, 4 at most once, 5 aborts have no effects, backups and exports, dead letters, deploys, events and timers |

And 0 of the project's own tests, at no commit.

## Each row

Of 350 rows: 242 not checked, 77 held in part, 31 held.

| Row | Verdict | By |
|---|---|---|
| P1 | held |  |
| P2 | held in part | not run: `a_log_file_is_written_over_only_once_its_new_name_is_durable`, `a_power_cut_while_rewritten_entries_are_compacted_is_not_damage` |
| P3 | held |  |
| P4 | held |  |
| P5 | held |  |
| P6 | held in part | not run: `workers_start_afresh_on_a_store_that_is_created_again_under_the_same_id`, `going_on_without_a_store_node_while_a_worker_is_frozen`, `rule_02_a_cached_read_waits_for_an_append` and 2 more |
| P7 | held in part | not run: `an_id_that_a_client_runs_before_its_timer_takes_effect_once` |
| P8 | held in part | not run: `a_forward_that_is_lost_in_a_broken_link_does_not_wait_out_its_time`, `docs/tests/queries.test.js`, `a_query_replays_an_outcome_and_stores_none` and 2 more |
| P9 | held |  |
| P10 | held in part | not run: `a_request_with_no_id_or_keys_can_schedule_an_id_that_has_an_outcome`, `a_large_answer_reaches_its_client`, `a_large_entry_is_appended_and_read_back_over_a_slow_link` |
| P11 | held in part | not run: `a_leader_that_is_shown_a_vote_for_itself_that_it_has_forgotten_stands_again` |
| P12 | held in part | not run: `a_majority_that_is_created_again_waits_for_an_operator`, `a_group_whose_replicas_are_all_created_again_waits_though_no_log_shows_a_write`, `a_marker_vouches_for_nothing_if_a_peer_knows_of_a_later_run` and 12 more |
| P13 | held in part | not run: `a_flipped_bit_in_an_appended_batch_is_never_taken_for_a_torn_end`, `creating_a_node_deletes_nothing_of_the_users`, `a_batch_that_is_delivered_after_its_import_has_ended_undoes_nothing` and 16 more |
| P14 | held |  |
| P15 | held |  |
| P16 | held in part | not run: `a_lease_lasts_its_time_whichever_clock_is_wrong`, `a_fast_clock_does_not_put_off_a_timer_that_is_set_for_a_time`, `a_worker_that_was_suspended_with_a_confirmation_undoes_nothing` and 8 more |
| P17 | held |  |
| P18 | held in part | not run: `bench:paused-owner` |
| P19 | not checked |  |
| P20 | held |  |
| P21 | held |  |
| P22 | held |  |
| P23 | held |  |
| P24 | held |  |
| P25 | held |  |
| P26 | held in part | not run: `a_check_that_another_copy_might_pass_aborts`, `bad_arguments_use_up_no_id_and_a_new_schema_changes_no_outcome` |
| P27 | held in part | not run: `a_dry_run_says_what_it_would_do_and_does_none_of_it` |
| P28 | held in part | not run: `the_check_of_a_token_counts_against_the_calls_timeout`, `each_batched_call_keeps_its_own_timeout_while_a_secured_store_is_silent`, `neither_a_timeout_nor_hanging_up_loses_a_workflow` |
| P29 | held in part | not run: `a_worker_that_freezes_within_an_answer_is_given_up`, `an_admin_call_has_one_timeout_for_all_the_workers` |
| P30 | held |  |
| P31 | held |  |
| P32 | held in part | not run: `names_that_share_a_hash_are_as_many_keys`, `time_spent_on_a_transactions_chores_does_not_count_and_its_other_time_does`, `garbage_passes_no_limit_of_a_run` and 2 more |
| P33 | held |  |
| P34 | held |  |
| P35 | held |  |
| P36 | held |  |
| P37 | held |  |
| P38 | held in part | not run: `the_escrows_of_workers_that_have_gone_are_folded_back` |
| P39 | not checked |  |
| P40 | held in part | not run: `relays_within_relays_take_no_stack`, `a_long_greeting_is_not_waited_for`, `no_peer_can_name_an_index_that_has_no_next` and 4 more |
| P41 | not checked |  |
| P42 | held in part | not run: `a_deploy_waits_until_all_that_ran_on_the_old_code_is_durable` |
| P43 | held in part | not run: `an_enums_members_may_be_computed`, `a_deployment_that_was_accepted_is_loaded_on_a_machine_too_slow_for_its_trial` |
| P44 | held in part | not run: `a_rollback_removes_no_workflow_unasked`, `dashboard/test/mistakes.test.js` |
| P45 | held |  |
| P46 | held |  |
| P47 | held in part | not run: `a_lease_lasts_its_time_whichever_clock_is_wrong`, `a_small_jump_of_a_clock_does_not_end_a_lease`, `a_lease_counts_from_its_delivery_however_long_that_took` |
| P48 | not checked |  |
| P49 | held in part | not run: `timers_leave_their_queue_though_their_outcomes_would_not_fit_in_one_entry`, `a_timer_runs_though_its_own_id_looks_made_up`, `timers_that_have_run_leave_their_queue_at_a_worker_too_slow_to_remove_them_all_at_once` and 3 more |
| P50 | held in part | not run: `one_nodes_clock_does_not_move_the_stores_time_though_it_leads_or_another_is_down`, `one_nodes_clock_takes_nothing_off_the_id_window`, `no_timer_runs_before_the_markers_of_the_others_are_back` and 4 more |
| P51 | held in part | not run: `a_request_with_no_id_or_keys_can_schedule_an_id_that_has_an_outcome`, `no_timer_runs_before_the_markers_of_the_others_are_back` |
| P52 | held |  |
| P53 | held in part | not run: `a_limit_leaves_a_dead_letter_too_and_long_arguments_are_not_redone` |
| P54 | held in part | not run: `a_dead_letter_that_is_listed_and_acknowledged_does_not_come_back`, `a_long_backlog_of_dead_letters_is_counted_until_it_is_discarded` |
| P55 | held in part | not run: `keys_from_a_start_reflects_every_acknowledged_write`, `a_later_page_has_a_key_whose_deadline_was_put_off_only_in_a_journal`, `a_listing_leaves_out_no_key_that_a_waiting_run_then_renews` and 1 more |
| P56 | held in part | not run: `an_import_over_keys_in_use_respects_their_leases`, `a_batch_that_is_delivered_after_its_import_has_ended_undoes_nothing`, `a_value_keeps_its_spelling_wherever_it_stands` |
| P57 | held in part | not run: `an_export_leaves_out_no_key_that_a_waiting_run_then_renews`, `no_key_is_spent_once_an_export_has_left_it_out` |
| P58 | held in part | not run: `no_stream_is_sent_over_http_1_0_where_a_cut_would_not_show`, `an_export_that_was_cut_fails_behind_a_proxy_that_has_no_chunks`, `an_export_that_is_not_read_gives_way_and_never_ends_cleanly` |
| P59 | held in part | not run: `a_backup_reaches_whatever_its_name_stands_for_or_fails`, `no_backup_is_taken_of_half_a_restore_unless_that_is_given_up`, `a_backup_of_a_cluster_that_awaits_its_restore_replaces_none_that_has_more` and 1 more |
| P60 | held in part | not run: `probe:old-backup`, `a_backup_passes_its_check_only_if_it_can_be_restored`, `no_timer_runs_before_the_markers_of_the_others_are_back` and 5 more |
| P61 | held in part | not run: `a_used_cluster_is_refused_though_it_has_no_keys_left`, `nothing_can_use_a_cluster_whose_restore_has_stopped`, `no_timer_runs_before_the_markers_of_the_others_are_back` and 2 more |
| P62 | held in part | not run: `a_restore_outlasts_a_worker_that_is_killed_amid_its_parts`, `a_restore_goes_on_with_its_events_and_a_late_part_changes_nothing`, `a_run_from_before_the_store_went_back_cannot_end_the_restore_that_began_again` and 4 more |
| P63 | held in part | not run: `each_does_every_key_once_though_it_is_killed`, `each_skips_no_key_of_a_cluster_that_was_restored_at_the_same_address`, `each_does_no_key_twice_after_it_has_run_on_another_cluster` and 3 more |
| P64 | held in part | not run: `a_flipped_bit_in_the_header_of_a_file_is_damage`, `relays_within_relays_take_no_stack` |
| P65 | held in part | not run: `a_leader_whose_large_packets_are_lost_gives_way`, `a_leader_whose_disk_hangs_answers_what_its_followers_have`, `with_no_long_message_each_gives_way_as_soon_as_the_first` and 6 more |
| P66 | held in part | not run: `a_leader_with_no_quorum_lets_go_of_clients_that_have_hung_up`, `nodes_that_are_150_ms_apart_elect_commit_and_move`, `nodes_that_are_300_ms_apart_commit` and 4 more |
| P67 | held in part | not run: `a_flipped_compression_type_is_damage`, `a_node_with_a_bad_sector_mends_itself_once_the_others_serve` |
| P68 | not checked |  |
| P69 | held in part | not run: `old_log_files_are_reclaimed_with_no_new_thread`, `a_store_serves_on_with_the_threads_that_it_has` |
| P70 | not checked |  |
| P71 | held in part | not run: `two_dead_nodes_of_five_are_replaced_in_turn`, `a_list_with_a_gap_is_not_taken_for_the_order_of_indexes`, `a_move_ends_though_the_load_keeps_every_disk_busy` and 5 more |
| P72 | held in part | not run: `going_on_without_a_node_is_a_new_incarnation_however_it_is_interrupted`, `going_on_without_a_store_node_while_a_worker_is_frozen`, `a_later_run_that_is_heard_of_late_does_not_undo_going_on_without_a_node` and 4 more |
| P73 | held in part | not run: `status_names_an_awaited_store_node_and_an_operator_can_go_on_without_it`, `dashboard/test/dashboard.test.js` |
| P74 | held in part | not run: `a_worker_that_stops_delivers_its_answers_first`, `a_worker_that_stops_delivers_an_answer_that_it_has_begun`, `a_worker_that_is_leaving_hands_over_even_its_hottest_key_and_is_not_missed` and 2 more |
| P75 | held |  |
| P76 | not checked |  |
| P77 | held |  |
| P78 | held in part | not run: `a_burst_of_wide_reads_fetches_a_few_at_a_time`, `a_burst_of_wide_writes_runs_a_few_at_a_time_however_many_executors_are_idle`, `a_burst_of_large_writes_waits_for_the_write_back_and_then_commits` and 4 more |
| P79 | held in part | not run: `nor_does_it_take_entries_that_could_only_queue_for_raft`, `nor_does_a_node_whose_disk_hangs_keep_its_callers`, `a_leader_with_no_quorum_lets_go_of_clients_that_have_hung_up` |
| P80 | not checked |  |
| P81 | held in part | not run: `deleted_keys_and_the_slots_of_a_child_give_back_their_files_and_their_memory` |
| P82 | held in part | not run: `a_crowd_at_five_times_what_its_store_can_do_keeps_it_busy_and_is_normal_at_once_afterwards`, `a_burst_that_drains_too_slowly_is_refused_and_does_not_time_out`, `a_long_message_that_slows_every_leader_is_begun_again_only_once` and 8 more |
| P83 | held in part | not run: `first_pages_and_exports_have_every_write_and_leave_journals_to_their_workers`, `a_job_that_runs_again_and_again_lets_others_use_its_keys_in_between`, `a_batch_whose_client_has_stopped_gives_way_however_long_its_timeout` |
| P84 | held |  |
| P85 | held |  |
| P86 | held |  |
| P87 | held |  |
| P88 | held in part | not run: `a_body_that_comes_after_the_revocation_is_refused`, `a_forwarded_request_does_not_begin_with_a_token_that_is_or_may_be_revoked`, `a_revoked_token_makes_no_other_at_a_worker_that_has_yet_to_hear` and 4 more |
| P89 | held in part | not run: `the_authority_alone_does_not_make_a_certificate_a_nodes`, `every_port_of_every_node_turns_away_a_missing_foreign_or_revoked_certificate`, `dashboard/test/privacy.test.js` |
| P90 | held in part | not run: `a_call_that_is_waiting_is_no_longer_allowed_once_its_certificate_is_revoked`, `a_forwarded_request_begins_unless_its_own_certificate_is_revoked`, `a_revocation_holds_in_any_form_of_certificate_and_beside_its_key` and 1 more |
| P91 | held |  |
| P92 | held in part | not run: `sdk/typescript/test/arguments.test.js`, `test_any_exception_that_follows_a_lost_answer_is_unknown`, `sdk/typescript/test/client.test.js` and 3 more |
| P93 | not checked |  |
| P94 | held in part | not run: `sdk/typescript/test/routes.test.js`, `sdk/typescript/test/batched.test.js`, `test_advice_with_no_url_retracts_a_route` and 1 more |
| P95 | held in part | not run: `a_worker_answers_nothing_from_the_moment_that_another_shard_is_restored`, `a_worker_that_is_cut_off_from_a_shard_answers_nothing_once_that_is_restored` |
| P96 | held in part | not run: `weak_settings_are_refused_unless_accepted`, `turning_replication_back_on_confirms_nothing_until_the_standbys_have_it`, `a_copy_that_follows_under_the_primarys_own_name_confirms_nothing` and 11 more |
| P97 | not checked |  |
| P98 | not checked |  |
| P99 | held in part | not run: `nodes_that_went_on_by_themselves_serve_nothing_once_they_hear_of_the_move` |
| P100 | not checked |  |
| P101 | not checked |  |
| P102 | not checked |  |
| P103 | not checked |  |
| P104 | held in part | not run: `a_lease_lasts_its_time_whichever_clock_is_wrong`, `an_event_that_crashes_its_consumer_is_parted_from_the_others`, `an_outage_that_ends_in_a_new_incarnation_runs_no_lease_down` and 3 more |
| P105 | not checked |  |
| P106 | not checked |  |
| P107 | not checked |  |
| P108 | held in part | not run: `nor_does_a_node_whose_disk_hangs_keep_its_callers`, `a_store_node_whose_disk_hangs_still_stops_when_it_is_told_to`, `a_store_nodes_clients_leave_room_for_its_peers` and 1 more |
| P109 | not checked |  |
| P110 | not checked |  |
| P111 | not checked |  |
| P112 | not checked |  |
| P113 | not checked |  |
| P114 | not checked |  |
| P115 | not checked |  |
| P116 | not checked |  |
| P117 | not checked |  |
| P118 | not checked |  |
| P119 | not checked |  |
| P120 | not checked |  |
| P121 | not checked |  |
| P122 | not checked |  |
| P123 | not checked |  |
| P124 | not checked |  |
| P125 | not checked |  |
| P126 | not checked |  |
| P127 | not checked |  |
| P128 | not checked |  |
| P129 | not checked |  |
| P130 | not checked |  |
| P131 | not checked |  |
| P132 | not checked |  |
| P133 | held in part | not run: `nobody_is_elected_without_an_entry_that_a_worker_has_witnessed`, `a_deposed_leader_commits_nothing_over_an_entry_that_a_worker_has_witnessed`, `an_operator_can_end_the_wait_for_an_entry_that_a_worker_has_witnessed` and 5 more |
| P134 | not checked |  |
| P135 | not checked |  |
| P136 | not checked |  |
| P137 | not checked |  |
| P138 | not checked |  |
| P139 | not checked |  |
| P140 | not checked |  |
| P141 | not checked |  |
| P142 | not checked |  |
| P143 | not checked |  |
| P144 | not checked |  |
| P145 | not checked |  |
| P146 | not checked |  |
| P147 | not checked |  |
| P148 | not checked |  |
| P149 | not checked |  |
| P150 | not checked |  |
| P151 | not checked |  |
| P152 | not checked |  |
| P153 | not checked |  |
| P154 | not checked |  |
| P155 | not checked |  |
| P156 | not checked |  |
| P157 | not checked |  |
| P158 | not checked |  |
| P159 | not checked |  |
| P160 | not checked |  |
| P161 | not checked |  |
| P162 | not checked |  |
| P163 | not checked |  |
| P164 | not checked |  |
| P165 | not checked |  |
| P166 | not checked |  |
| P167 | not checked |  |
| P168 | not checked |  |
| P169 | not checked |  |
| P170 | not checked |  |
| P171 | not checked |  |
| P172 | not checked |  |
| P173 | not checked |  |
| P174 | not checked |  |
| P175 | not checked |  |
| P176 | not checked |  |
| P177 | not checked |  |
| P178 | not checked |  |
| P179 | not checked |  |
| P180 | not checked |  |
| P181 | not checked |  |
| P182 | not checked |  |
| P183 | not checked |  |
| P184 | not checked |  |
| P185 | not checked |  |
| P186 | not checked |  |
| P187 | not checked |  |
| P188 | not checked |  |
| P189 | not checked |  |
| P190 | not checked |  |
| P191 | not checked |  |
| P192 | not checked |  |
| P193 | not checked |  |
| P194 | not checked |  |
| P195 | not checked |  |
| P196 | not checked |  |
| P197 | not checked |  |
| P198 | not checked |  |
| P199 | not checked |  |
| P200 | not checked |  |
| P201 | not checked |  |
| P202 | not checked |  |
| P203 | not checked |  |
| P204 | held in part | not run: `a_clients_watch_outlasts_its_worker_and_ends_with_an_abort`, `sdk/typescript/test/watches.test.js` |
| P205 | not checked |  |
| P206 | not checked |  |
| P207 | held in part | not run: `sdk/typescript/test/events.test.js`, `docs/tests/api.test.js` |
| P208 | held in part | not run: `sdk/typescript/test/events.test.js` |
| P209 | not checked |  |
| P210 | not checked |  |
| P211 | not checked |  |
| P212 | not checked |  |
| P213 | not checked |  |
| P214 | not checked |  |
| P215 | not checked |  |
| P216 | held in part | not run: `commits_go_on_while_a_snapshot_shows_what_came_before`, `a_snapshot_waits_for_a_paused_worker_until_it_is_retired`, `an_import_that_would_keep_too_many_large_before_images_waits_for_the_snapshot_to_end` and 2 more |
| P217 | not checked |  |
| P218 | not checked |  |
| P219 | not checked |  |
| P220 | held in part | not run: `a_cluster_that_is_killed_whole_is_restored_to_a_chosen_second`, `a_request_that_stalls_is_sent_again_and_slow_cuts_are_written_together` |
| P221 | not checked |  |
| P222 | not checked |  |
| P223 | not checked |  |
| P224 | not checked |  |
| P225 | not checked |  |
| P226 | not checked |  |
| P227 | not checked |  |
| P228 | not checked |  |
| P229 | not checked |  |
| P230 | not checked |  |
| P231 | not checked |  |
| P232 | not checked |  |
| P233 | not checked |  |
| P234 | not checked |  |
| P235 | not checked |  |
| P236 | held in part | not run: `a_split_that_waits_for_a_node_serves_every_key_and_ends_once_it_is_back_or_replaced`, `a_crash_while_slots_move`, `seeded_spreading_never_costs_a_right_answer` and 2 more |
| P237 | not checked |  |
| P238 | not checked |  |
| P239 | not checked |  |
| P240 | held in part | not run: `bench:paused-owner` |
| P241 | held in part | not run: `a_stopped_workers_keys_and_work_are_taken_over_as_soon_as_its_port_closes`, `a_tenure_that_stops_renewing_expires_for_good`, `a_late_renewal_earns_grace_for_that_tenure_alone_and_it_wears_off` and 1 more |
| P242 | held in part | not run: `a_leader_is_replaced_before_any_timeout_only_if_it_is_seen_to_be_gone`, `a_leader_whose_packets_are_delayed_gives_way`, `a_leader_that_loses_a_quarter_of_its_packets_gives_way` and 3 more |
| P243 | not checked |  |
| P244 | not checked |  |
| P245 | not checked |  |
| P246 | held in part | not run: `rule_17_a_revocation_waits_until_all_that_ran_for_the_token_is_durable`, `a_worker_that_was_stopped_through_a_revocation_gives_the_token_nothing` |
| P247 | not checked |  |
| P248 | not checked |  |
| P249 | not checked |  |
| P250 | held in part | not run: `an_authority_is_replaced_with_no_moment_at_which_nodes_cannot_connect`, `sdk/typescript/test/secured.test.js` |
| P251 | not checked |  |
| P252 | not checked |  |
| P253 | not checked |  |
| P254 | not checked |  |
| P255 | not checked |  |
| P256 | not checked |  |
| P257 | not checked |  |
| P258 | not checked |  |
| P259 | not checked |  |
| P260 | not checked |  |
| P261 | not checked |  |
| P262 | not checked |  |
| P263 | not checked |  |
| P264 | not checked |  |
| P265 | not checked |  |
| P266 | not checked |  |
| P267 | not checked |  |
| P268 | not checked |  |
| P269 | not checked |  |
| P270 | not checked |  |
| P271 | not checked |  |
| P272 | not checked |  |
| P273 | not checked |  |
| P274 | not checked |  |
| P275 | not checked |  |
| P276 | not checked |  |
| P277 | not checked |  |
| P278 | not checked |  |
| P279 | not checked |  |
| P280 | not checked |  |
| P281 | not checked |  |
| P282 | not checked |  |
| P283 | not checked |  |
| P284 | not checked |  |
| P285 | not checked |  |
| P286 | not checked |  |
| P287 | not checked |  |
| P288 | not checked |  |
| P289 | not checked |  |
| P290 | not checked |  |
| P291 | not checked |  |
| P292 | not checked |  |
| P293 | not checked |  |
| P294 | not checked |  |
| P295 | not checked |  |
| P296 | not checked |  |
| P297 | not checked |  |
| P298 | held in part |  |
| P299 | not checked |  |
| P300 | not checked |  |
| P301 | not checked |  |
| P302 | not checked |  |
| P303 | not checked |  |
| P304 | not checked |  |
| P305 | not checked |  |
| P306 | not checked |  |
| P307 | not checked |  |
| P308 | not checked |  |
| P309 | not checked |  |
| P310 | not checked |  |
| P311 | not checked |  |
| P312 | not checked |  |
| P313 | not checked |  |
| P314 | not checked |  |
| P315 | not checked |  |
| P316 | not checked |  |
| P317 | not checked |  |
| P318 | not checked |  |
| P319 | not checked |  |
| P320 | not checked |  |
| P321 | not checked |  |
| P322 | not checked |  |
| P323 | not checked |  |
| P324 | not checked |  |
| P325 | not checked |  |
| P326 | not checked |  |
| P327 | not checked |  |
| P328 | not checked |  |
| P329 | not checked |  |
| P330 | not checked |  |
| P331 | not checked |  |
| P332 | not checked |  |
| P333 | held in part | not run: `sdk/typescript/test/watch-token.test.js`, `a_token_ends_on_open_connections_and_streams_and_says_when`, `a_token_is_refused_from_its_end_though_it_is_still_on_the_list` and 2 more |
| P334 | held in part | not run: `a_prefix_shows_its_own_keys_by_every_way_and_no_other_key_by_any`, `a_prefix_shows_no_outcome_or_failure_even_beside_other_scopes`, `each_call_turns_away_a_missing_wrong_revoked_or_under_scoped_token` |
| P335 | held in part | not run: `a_client_whose_token_file_is_replaced_under_load_sees_no_error`, `sdk/typescript/test/secured.test.js`, `test_a_token_file_is_replaced_under_load_and_no_call_fails` and 2 more |
| P336 | held in part | not run: `a_jwt_reads_its_prefix_is_refused_the_rest_and_fails_once_it_has_expired`, `a_forged_oversized_or_unmatched_jwt_gets_no_token_and_says_why`, `a_jwt_has_every_matching_rules_scopes_and_removing_one_revokes_its_token` and 2 more |
| P337 | held in part | not run: `an_export_an_import_and_a_refusal_are_in_the_log_after_every_node_is_killed`, `every_administrative_call_is_in_the_log_and_no_acknowledgement_hides_one`, `a_token_whose_reads_are_audited_has_each_in_the_log_by_every_way` and 3 more |
| P338 | not checked |  |
| P339 | not checked |  |
| P340 | not checked |  |
| P341 | not checked |  |
| P342 | not checked |  |
| P343 | not checked |  |
| P344 | not checked |  |
| P345 | not checked |  |
| P346 | not checked |  |
| P347 | not checked |  |
| P348 | not checked |  |
| P349 | not checked |  |
| P350 | not checked |  |
