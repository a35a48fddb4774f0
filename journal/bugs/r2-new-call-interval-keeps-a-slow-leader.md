# A long call interval keeps a slow leader

**Found by** an independent check of the fixes for overload. With `--call-interval-ms 2` and three workers, a leader that was 200 ms late still led after 12 s, and the median wait was 163 ms. It had been replaced within a second.
With 48 workers and no flag, so did one that lost a tenth of its packets.

**Cause.** So that [an overload unseats no leader](r2-45-overload-unseats-leaders.md), the margin for lateness grows with the crowd. Workers know the crowd only by the interval that nodes ask for, which the flag overrides.

**Open.** Nodes would have to send the number of their clients too, which changes the probes' format. Nothing has been tried. The fix that caused it stays, since a collapse is worse.
