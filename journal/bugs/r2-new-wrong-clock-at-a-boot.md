# Three ways round the other workers, for a machine that booted with a wrong clock

**Found by** an independent check of the core. The third was found by reading.

**How it showed.** Each machine had the whole store and a worker.

1. One booted 45 s ahead. It dropped a key and ran a timer early, though the other worker was back in 4 s.
2. One booted a day ahead, and every life that it began was a day too long.
3. One that booted behind would cut lives short, until another worker was back.

**Cause.**

1. A leap of under a minute was taken for an election, so three nodes on one clock outvoted the absent worker.
2. A worker with no tenure yet reads the store's clock alone. It kept that as a time that had been reached.
3. The word of a worker that had left could only hold the lower bound back.

**Fix.** Any leap is disputed, unless some worker's clock was further off already. A reading with no tenure is not remembered. A worker that has left counts in full while the store's clock is behind where it was at that worker's last word.
That word is still short by the outage, so such a machine could show a key that expired during it, [until version 26](r3-13-one-machines-clock.md).

**Cost.** Only answers change, and nothing that is stored. If one of two workers dies with the meta group's leader, timers are late by the election's length for 10 s.

**Test.** `a_machine_that_boots_a_little_ahead_waits_for_them_too`, `what_a_worker_reads_before_it_has_a_tenure_lengthens_no_life` and `a_machine_that_boots_behind_begins_no_life_before_the_other_workers_are_back`
