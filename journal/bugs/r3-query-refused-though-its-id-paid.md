# A query was refused, though another copy paid under its id

**Found by** an independent check with a record, in 44, 21 and 2 ids of three runs.

**How it showed.** A deploy made a query into a workflow while copies of one id were in flight. One copy was `refused` as `unavailable`, and another committed.

**Cause.** A query drops its id once that has been looked up. Its name was then found to be a workflow's, and it was turned away as a request with no id is.

**Fix.** That answer is `unknown` if the request had an id. `a_query_that_has_become_a_workflow_does_not_run` asserted the refusal, and now asserts each answer.
