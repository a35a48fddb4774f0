# A workflow's own abort was taken for a failure, and a trial made the payment

An independent check of the core found it, with no fault.

**How it showed.** New code on trial declined payments over a cap with `abort("limit_exceeded")`. The current code ran instead, and committed 12 of 12. With no trial the abort left a dead letter, which `--redo` paid.
The reverse happened too. A schema that read the clock ended as an abort with `invalid_arguments`, which the trial took for the new code's choice, so 30 ids of 30 were used up.

**The cause.** Four places in the engine guessed who had ended a run from the text of its code, and nothing reserves a code.

**The fix.** The runner says it: `Ending::Failed` has a `Fault`, and `Ending::Finished` is only what the workflow chose. The engine keeps the fault beside the run's transaction, and trials, dead letters and the scheduler's list of runaways go by that.
The compiler's own module for missing files ends a run by calling `abort`, and stored bundles have that call. So the sandbox asks which module called.

**What lost.** Reserving the three codes was less work. But stored code that uses one would then throw, and a declined payment would still leave a dead letter.

**Tests.** `a_workflows_own_abort_is_no_failure_whatever_its_code`, `a_trials_own_abort_stands_though_it_has_the_code_of_a_failure`, `a_trial_that_fails_uses_up_no_id_and_fails_once_though_the_current_code_misses` and `a_chosen_abort_leaves_no_dead_letter_and_a_timer_waits_while_its_workflow_is_a_query`.

**Cost.** None for a commit, which no longer has its answer's code compared.

**What is left.** Metrics count aborts by their code. So a chosen `exception` still sets off the alert on failing workflows, and `failures` counts it among those that it leaves out.

**The fix made a bug**, which an independent check of it found. Arguments that the current code refused, and that a trial's dated schema aborted, were `unknown` for as long as the trial lasted. That abort now stands (`a_trials_abort_of_arguments_stands_if_the_current_code_refuses_them_too`).
