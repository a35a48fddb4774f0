# A plain deploy stopped a newer trial, and a timer was used up on a query

An independent check of the core found both, with no fault.

**The deploy.** When a deploy raced the beginning of a trial, both exited with 0 and the trial was stopped, in about a fifth of rounds. The worker looked for a trial and then published, and the store let any deploy end one.
From cluster version 27 a plain deploy is `TrialRequest::DeployUnlessOpen`, which the store refuses. Before finalizing, the race remains, though the worker now looks just before it publishes. `only_a_promotion_makes_a_trials_code_current` checks it on each kind of store.

**The timer.** A deploy turned a timer's workflow into a query. The timer ran that, and its id was decided, so a hold was never given back. Such a timer now waits, as it does for a workflow that is gone, and the deploy counts as a removal.
`a_chosen_abort_leaves_no_dead_letter_and_a_timer_waits_while_its_workflow_is_a_query` shows it.

**Cost.** One more read of the view for each deploy.
