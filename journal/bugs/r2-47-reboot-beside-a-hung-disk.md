# A clean reboot beside a hung disk stopped the store

**Found by** an independent check of the store, on real processes.

**How it showed.** One node's syncs never returned. A second was stopped cleanly and rebooted, and then waited for the first for good.

**Cause.** The hung node offered room for a [deposit](../deposits.md) from memory. So the stopping node took both peers for well, and left none.

**Fix.** Where its peers seem to be a quorum, a stopping replica asks for what it will need at its next start, their reports, and counts only those that give one.
A peer begins a write as it makes room, so a disk that hangs under an idle log shows too. A hung node that is itself stopping no longer passes for part of a stop of the whole store.
Making room wait for the log would have been shorter, but a holder that is only slow would then get no deposit beside a dead node.

**Cost.** A clean stop takes one more sync at each peer, and a second more beside a hung one.

**Test.** `a_node_can_be_rebooted_beside_a_log_that_hangs_even_if_that_is_idle_or_then_stopped`.
