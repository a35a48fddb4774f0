# One name for two clusters paid at both

**Found by** a review of the code, and an independent check of the clients.

**How it showed.** A name listed a cluster and its restored copy. The first answer to a run was lost, and the retry paid at the other cluster. The command exited with 0.

**Cause.** The commands compared their URLs' clusters once, while each had one address. The SDKs never did.

**Fix.** See [the design](../one-cluster.md), which also has what was rejected.

**Cost.** A plain request has about 70 bytes more, and a batched call one comparison. A command waits a second for an address that hangs.

**Tests.** `crates/client/tests/home.rs`, each SDK's tests of that name, and `a_command_refuses_the_workers_of_two_clusters`.
