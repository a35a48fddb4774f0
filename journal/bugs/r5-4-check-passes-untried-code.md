# A trial's check passed code that was never compared, and its counts were wrong

A model playing a payments team found it, on an idle cluster.

**How it showed.** New code walked an account's eight ancestors. All ten runs were skipped, `trial status --check` exited with 0, and the promoted code charged 270 in place of 30. The column OLD showed 49 runs for 20 ids.

| Cause | Fix |
|---|---|
| A trial was skipped after eight misses, though each had found a new key. | Only a miss that wants no more keys than before counts. The limit on a workflow's keys bounds the rest. |
| The check looked only at failures and differences. | It also fails for a skipped run, a worker that has not loaded the code, or no run at all. |
| It slept for a second, and each of 300 workers reports every 3.1 s. | The worker that is asked has every live worker report first. |
| Findings were counted at the rehearsal, which each copy of a request makes. | A job keeps its verdict, and the run that decides the id counts it. A failure still counts at once, since it may have to stop code that loops. |

**What lost.** Failing only where every run of a workflow was skipped would forgive a rare skip. But skipped runs are the unusual ones, which is where new code differs.

**Tests.** `a_trial_that_finds_one_more_key_at_each_try_is_compared`, `a_comparison_counts_each_id_once_and_as_the_current_code_decided_it` and `a_check_passes_only_a_trial_that_has_run_and_hears_of_the_very_last_run`.
The test of skipping used code that finds one more key at each try, which is now compared. It uses code whose key changes at each try instead.

**Cost.** Compared code that follows a long chain of keys now holds its request up for a round trip at each link. The check needs a new frame between workers, so it is refused while one runs the last release.

**An independent check of this fix** found two more ways to pass. A restarted worker served before it had loaded the trial, so it now loads both first (`a_worker_that_starts_during_a_trial_loads_it_before_it_serves`). And code that only ever threw passed if the current code threw too, so the check now wants a commit.
