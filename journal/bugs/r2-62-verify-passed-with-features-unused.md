# `verify` passed with features unused, and never read its archive back

**Found by** an independent review of the tests.

**How it showed.** A plain `leaseflow verify` of `09bb36ff` ran no watch, and passed. It had no archive unless asked, never restored one, and had no standby. No row reached a generation.

**Cause.** A pass needed only no trouble and no anomaly, so nothing noticed when the load stopped reaching a feature. The run began one cluster version back, which had no watches, and asked for them only once.
That version has had watches since, by luck. A store node's share of memory was more than a run could fill.

**Fix.** Every run counts each feature, and a full one fails if any went unused after its upgrade. A full run has the archive on and a small store cache.
With the archive on, a run harms and promotes a standby, restores the archive, and judges both and the feed against its history. [The design](../verify.md#counting-features-and-judging-copies) has the options.

**Cost.** Ten more processes in a run with the archive, and three more passes over its history. Workers have one more counter, `leaseflow_value_splits_total`. No format changes.

**Tests.** The forged histories of `tools/verify/src/report/tests.rs`, `a_copy_may_not_lack_add_or_change_a_value`,
and `a_standby_a_restore_and_the_feed_agree_with_the_history_across_a_reboot_of_everything`.
