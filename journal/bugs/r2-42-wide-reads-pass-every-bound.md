# A burst of wide reads passed every bound

**Found** by an independent stress check. One client sent 1,000 queries, each of 32 uncached values of 60 KB. A worker with a cache of 64 MiB took 2.5 GiB, and half of another client's payments were refused.

**Cause.** Admission counted jobs and keys. What started jobs had fetched could not be evicted, and when it could, it all went through the journal at once, so that no job ran.

**Fix.** Each job is [charged](../../crates/engine/src/admission/values.rs) for the values that have come for it, and for those it awaits at its flow's usual size. A flow starts no more, and begins no further round,
while its charges pass what is free of 32 MiB. The journal counts against that too, so evictions leave room in it. Every flow may always have 1 MiB.

- Counting only what has come would be too late: a window's worth of claims is out before the first reply. So a new flow, and a job's keys beyond eight, are presumed to have 8 KiB each.
- That presumption ends for a job that is late, or those that wait for a lost worker would stop their flow.
- Holding back claims was not built. Jobs with half of their keys would wait for each other, and payments would queue behind them.

A read's answer adds nothing to the journal, so ranges and dry runs had no bound while that stalled. Nothing now runs while 128 MiB of answers wait for it.
Charging those to their flows as well was tried, and dropped: it stopped reads far sooner than memory called for.

The same burst then peaked at 494 MiB. Every query and payment was served, the slowest payment in 289 ms.

**Cost.** A few additions for each round of gathering, which was not measured. An import has about three batches gathering at a worker at once.

**Left.** The bound is by estimate. A burst of values far larger than its flow's last can fetch a few thousand before that is seen.

**Test.** `a_burst_of_wide_reads_fetches_a_few_at_a_time` and `large_answers_do_not_pile_up_behind_a_journal_that_has_stalled`.
