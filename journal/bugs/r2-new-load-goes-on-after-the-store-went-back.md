# A load went on after its store had gone back

**Found by** an independent check of the operator's tools.

**How it showed.** One PostgreSQL shard of a standby was restored from a dump. Its promotion said that nothing was lost, and it lacked 48 of 100 payments. A restore likewise exited with 0, with half of its keys.

**Cause.** Only the membership service knew how far a load had got, and a succession left that alone. A shard from before the load also dropped every new key.

**Fix.** A succession puts a load in doubt. A standby then loads the latest base over what it has, as at a gap. A restore fails, and begins from its start when it is run again. Having each group record how far it is loaded would spare that after a plain restart, but needs new rules in both stores.

**Cost.** After any restart of PostgreSQL, or a power cut of most store nodes, all is loaded again, and a standby cannot be promoted meanwhile. It needs cluster version 23.

**Test.** `a_standby_whose_store_has_gone_back_loads_everything_again`, `a_restore_whose_store_has_gone_back_does_not_end_until_it_has_begun_again`.
