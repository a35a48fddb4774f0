# A late `archive start` or `stop` undid a later one

**Found by** an independent check of the operator's tools.

**How it showed.** A command that had timed out at a paused worker took effect when that woke, and dropped history or turned the archive off.

**Cause.** The worker read the count for its compare-and-set when it handled the call.

**Fix.** The status has that count as `revision`, and the command sends the one that it saw.

**Cost.** One more call for each command.

**Tests.** `a_late_start_or_stop_undoes_no_later_one`.
