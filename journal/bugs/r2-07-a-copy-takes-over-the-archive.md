# A copy of the database took over the live archive

**Found by** an independent check of the standby.

**How it showed.** After a documented drill, a restore of the live archive succeeded with the drill's data, and lacked every later live payment. The live status showed nothing.

**Cause.** The copy had the URL and the owner, began a timeline named by the present time, and a restore takes the latest.

**Fix.** A drill writes only an archive that a drill made. Every other keeper reads the archive's head before each write, and yields to a rival that is writing. [The design](../archive-audits.md) has the options.

**Cost.** Two more writes and six reads a second, and two round trips more of lag. A restored store waits 5 s before it archives. Unmarked copies are held off only from cluster version 23.

**Tests.** `no_copy_writes_the_archive_until_the_live_cluster_has_ended`, and the simulations `no_copy_writes_an_archive_that_the_live_cluster_does` and `a_live_cluster_that_was_cut_off_takes_its_archive_back_from_a_copy`.
