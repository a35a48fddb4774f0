# A long call interval keeps a slow leader

**Found by** an independent check of the fixes for overload. With `--call-interval-ms 2` and three workers, a leader that was 200 ms late still led after 12 s, and the median wait was 163 ms. It had been replaced within a second.
With 48 workers and no flag, so did one that lost a tenth of its packets.

**Cause.** So that [an overload unseats no leader](r2-45-overload-unseats-leaders.md), the margin for lateness grows with the crowd. Workers know the crowd only by the interval that nodes ask for, which the flag overrides.

**Fix.** The *number* of slow nodes is bounded, so a crowd's margin is now 40 ms for each millisecond of its interval. A leader that is less late than that still stays. [Slow nodes](../slow-nodes.md) has the rule. The test is `a_crowds_leader_that_is_200_ms_late_or_loses_packets_gives_way`.
