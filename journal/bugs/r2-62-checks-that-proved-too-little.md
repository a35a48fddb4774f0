# Checks that proved less than they seemed to

**Found by** two independent readings of the tests. None of these hid a wrong answer.

| What was weak | What is checked |
|---|---|
| The simulation of expiry ran no other work, and skipped the history's check | It restarts everything, reads every key and has both checks, so its own ids are judged too. `other_work_keeps_its_promises_beside_keys_that_expire` mixes in each seed's usual work. |
| Once the simulated store had been ahead, any key could expire 100 ms early | Only the requests that were taken meanwhile are excused: `a_store_that_was_once_ahead_excuses_no_later_request` |
| The script of a timer's recall began the recall itself | `the_sweeper_recalls_such_a_timer_whether_it_began_before_or_after` polls the sweeper's own loop. Each of its two triggers has a planted bug. |
| Nodes with old markers were allowed to restart | They must |
| Every group had a witness of a forgotten election | `a_witnessed_write_is_kept_though_groups_that_no_worker_saw_forget_their_elections`. It allows a fork that is announced, but its seed makes none. |
| Both checkers let a timer's id be reused in silence | They fail if `tx.schedule` does not throw |
| The bug that erases a stopped replica took out three guards | Another takes out only the first, and `a_replica_that_stops_once_it_has_been_compared_is_not_erased` catches it. The script writes the stop to the disk itself. |
| Five bugs about forks also turned backlogs off, which alone might have failed their tests | They name that edit as their `control`, with which their tests must pass |
| `scan-walks-a-page-twice` had gone with its guard | It takes out the bounds that replaced that guard |
| No bug was planted in the archive's crate, the loader, HTTP, tokens, the wire or the commands | Each has one or two |
| A test of batched timeouts was named for a wait that no longer exists | It is named for what it checks |

**Cause.** Most were loosened, or left alone, when the code that they checked changed.

**Cost.** None in the product.
