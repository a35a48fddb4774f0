# A burst of large writes made a gap, with no fault

**Who found it.** An independent check of the limits.

**How it showed.** Five seconds of rewriting a value of 60 KB, at about 400 MB a second, made a gap of 6 s in an archive on a local disk.

**The cause.** Nothing tied admission to the backlog. A segment is uploaded only once its tick has ended, so 256 MiB were passed before the first upload could end.

**The fix.** Above 64 MiB, a tenure may journal in each tenth of a second only as much as its backlog has room for, below 224 MiB. Work waits as it does for a full journal, so the same code refuses the excess. An upload that is late ends the pacing.

**What we rejected.** A plain stop at a bound would stop small payments too, for as long as it takes to tell a hung bucket from a busy one. A pace never falls below 512 KB a second. Compressing the backlog only moves the bound, and costs the engine's thread.

**What it cost.** By reckoning, one worker sustains about 224 MiB divided by the time of a tick and its upload. We first spread the room over a whole second, which would have halved that. If the bucket hangs, a worker that journals over about 18 MB a second is slowed for a few seconds, until its upload counts as late.
Each poll of the engine does a few more comparisons while the archive is on. We did not measure that.

**Tests.** `a_burst_that_outruns_a_sound_archive_is_held_back_and_makes_no_gap`, `a_burst_of_many_times_what_may_wait_for_the_archive_makes_no_gap` and `an_archive_that_is_slow_or_out_holds_no_payment_back`.
