# One boot with a fast clock dropped history that was to be kept

**Found by** an independent check of the operator's tools.

**How it showed.** With `--keep 2h`, a store node booted a day ahead, and a base that was 15 s old was deleted.

**Cause.** A base had to be old by its date and by its tick. But each new incarnation skips two hours of ticks.

**Fix.** Only the ticks within stretches count.

**Cost.** Time in a gap does not age a base, so history is kept that much longer.

**Test.** `a_restart_with_a_fast_clock_makes_no_base_old`.
