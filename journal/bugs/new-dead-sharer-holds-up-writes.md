# A dead sharer held up writes while any record group was out

## How it showed

In a script. A worker with a read lease died while another shard was out. The key could not be written until that shard was back, though it did not need it.

## Cause

A holder waited for a silent sharer until the membership service had retired it. That comes after every record group has.

## Fix

A holder that waits for an ended sharer [seals its journal](../../crates/engine/src/leases/seals.rs), as any recovery may, and goes on once the store confirms that.
The seal is all that the wait was for: what a sharer reads counts only once its journal takes an append (rule 2).

## Test

`a_dead_sharer_does_not_make_a_write_wait_for_another_shard`. `an_expiry_on_a_sharer_is_not_enough_until_its_journal_is_sealed` still holds, and the simulator checks at each write that
any worker with an older read lease is sealed. [The model](../../tools/model/src/leases/sharing.rs) too waits only for the seal, and holds.

## Cost

One more call for each holder that waits for an ended sharer.
