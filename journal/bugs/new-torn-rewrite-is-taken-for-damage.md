# A power cut while the log compacted its rewritten entries could pass for damage

## How it showed

It was found in reviewing [bug 32](32-log-grows-until-restart.md), whose fix makes such compactions common. With one unsynced sector
lost, the log opened, and then failed a checksum when its entries were read. A node with peers would set its data aside, and the only
replica would stop for good.

## Cause

raft-engine lets several rewritten batches share a sync. At an opening it checks every footer, but the entries of the last batch
alone. So an earlier batch that was torn counted as the latest copy of its entries, though the sound copy was still there.

## Fix

No batch is written until the one before it has been synced, as was already so for appends. A sound batch behind a broken one now
shows [damage](03-damaged-log-is-cut.md) in either queue.

## Test

`a_power_cut_while_rewritten_entries_are_compacted_is_not_damage` in `crates/store-node/src/folder/power_cuts.rs` loses a sector
at each sync of a compaction. It failed with "Checksum expected".

## Cost

Rewriting, which is in the background, syncs each batch of some 128 KiB, where it could go four without.
