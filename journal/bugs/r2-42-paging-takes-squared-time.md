# Paging through a collection took squared time

**Found** by an independent stress check. A query that followed `next` through 30,000 cached entries took 3.4 s. With 300,000, which is past its limits, it ran for all of its 30 s and ended as `timeout`. A writer of that collection waited for seconds.

**Cause.** A run sees only the pages that were gathered for it, so each found one more range, and began again. The job also kept its first place in the fair queue through all of that.

**Fix.** A run that has come through eight pages, and misses the next one along, [asks for as many again](../../crates/engine/src/layers/collections/tree.rs). So does one that deletes from either end.
Pages that were read ahead in vain are not taken for a sign that its keys keep changing. And a job that is only finding more keys goes to the back of the queue after each 20 ms of runs.

One allowance of CPU for all of a job's runs was considered, and not built. Whether a legal workflow aborted would then depend on what else was in its part.

The 30,000 now take 0.1 s, and the 300,000 end as `limit_exceeded` in 1.2 s.

**Cost.** Such a run may gather up to twice the pages that it uses. One that hops about, each entry naming the next, still takes a run for each page, but others get their turns.

**Test.** `going_through_a_collection_page_by_page_does_not_take_a_run_for_each` and `a_job_that_runs_again_and_again_lets_others_use_its_keys_in_between`.
