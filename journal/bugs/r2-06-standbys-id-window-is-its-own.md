# A standby's id window was not its primary's

**Found by** an independent check of the standby and the archive.

**How it showed.** A standby that was cut off while the window was made longer forgot ids that the primary kept. A window that was set on a standby lost its length and kept its horizon.

**Cause.** The standby copied the length, and its store moved the horizon by its own clock. A horizon never falls.

**Fix.** A standby's store moves its horizon only to that of a cut which is loaded. `id-window` is refused there, and so is `follow` on a cluster that has another window.

**Cost.** A new rule in cluster version 23. Until that is finalized, a standby forgets no ids.

**Test.** `a_standbys_id_window_is_its_primarys_whatever_its_own_clock_and_operator_say`.
