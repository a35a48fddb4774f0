# Watches of a slow query were refused far below their limits

**Found** as a lead of an independent stress check. Most of 3,000 watches of a query that read 1,000 entries got `overloaded`, where the reference says that they are told later.

**Cause.** Watches are paced by the number of runs. Slow ones filled their flow, and admission's refusal of a run went to all its waiters.

**Fix.** A run that is refused for overload is made again after a pause, and its waiters go on waiting. Admission still keeps those runs from delaying other work.

**Cost.** A watch that gets no run in all its time ends as `timeout`.

**Test.** `watches_that_there_is_no_room_to_run_are_told_later`.
