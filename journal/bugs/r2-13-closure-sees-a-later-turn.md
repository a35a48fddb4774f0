# A closure in a loop saw a later turn's variable

**Found by** an independent check of the runtime.

**How it showed.** Payments were put off as closures in a loop. After a `continue`, or an exception that was caught, one party was paid twice and another not at all.

**Cause.** QuickJS detaches a captured variable from its frame where control leaves the block. `continue` jumped over that for the head of a `for (;;)`, and an exception skips it for every block.

**Fix.** `continue` now goes to that point. And a block detaches its captured variables as it is entered, so it no longer matters how it was left. A `catch` now enters its variable's scope.

**Cost.** One instruction for each captured variable of a block. Until cluster version 23, a new deployment with such a loop is refused with `upgrade_pending`, since an older worker would run it wrongly.

**Tests.** `a_closure_keeps_the_variables_of_its_turn_however_that_ends`, `generated_closures_are_as_in_node`, `generated_closures_are_the_same_traced`, `loops_that_make_closures_are_traced_with_a_variable_for_each_turn`, `a_bundle_that_version_22_stored_loads_and_is_run_rightly` and `code_that_an_older_worker_would_run_wrongly_waits_for_its_cluster_version`.
