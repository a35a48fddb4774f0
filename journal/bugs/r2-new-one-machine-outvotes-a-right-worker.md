# A machine with three store nodes outvoted a right worker

**Found by** an independent check of the fixes to clocks.

**How it showed.** An hour behind, it made the other worker write expired keys. An hour ahead, it destroyed keys after 30 s, or with one node once the other worker was paused.

**Cause.** Several nodes were taken for several clocks, so they won a tie among the workers. A worker's word lapsed in 5 s.

**Fix.** The meta shard keeps the store's clock beside each worker's. If the store's is the one that moved, that worker denies it, and a tie leaves the time unknown. A denial lasts for 10 minutes after its worker has gone.

**Cost.** A worker that is removed while it wrongly denies a correction holds timers back for that long, if it was one of two.

**Test.** `a_leap_is_not_believed_against_a_worker_that_denies_it_even_if_that_is_paused`
