# The store's machine booted ahead, and keys and timers went at once

**Found by** an independent check of the fixes to clocks.

**How it showed.** It had the PostgreSQL primary and one of two workers.

**Cause.** A new incarnation cleared the workers' times with their tenures, so the first to join had the only clock.

**Fix.** Those are kept by address, for 10 s of the logical clock, and hold the lower bound back. If the others come later still, the machine was believed, [until version 26](r3-13-one-machines-clock.md). It looks just like a cluster that was stopped for an hour and lost a worker, whose timers must not be an hour late for ever.

**Cost.** After an outage from which half of the workers do not come back at their addresses, timers and expiry wait 10 s.

**Test.** `a_machine_that_boots_ahead_waits_for_the_other_workers_clocks`.
