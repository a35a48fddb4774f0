# `standby promote` ended before every worker had the code

**Found by** repeating promotions on a busy machine.

**How it showed.** Once in twenty, the first payment after the command was `unavailable`, since its worker was still loading the deployment.

**Cause.** The command waited until every worker had joined, but only until its own was ready.

**Fix.** It waits for all to serve the deployment, within the same 2 s. So does a restore.

**Cost.** About one renewal more.

**Test.** `a_promotion_waits_a_while_for_every_worker_to_load_the_code`.
