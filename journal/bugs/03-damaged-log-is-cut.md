# 03. One flipped bit in the only replica's newest log file dropped acknowledged commits in silence

## How it showed

After one bit was flipped in the middle of its log, `leaseflow dev` served half of some payments, and ran retries again.

## Cause

raft-engine cuts the newest file of each queue at its first broken batch, taking that for a torn write. With peers that only leaves an
old disk. With none it loses data.

## Fix

Looking for a sound batch further on is not enough: it misses damage to the last batch.
So each log has a small file, `extents`, that says how far each queue has been synced. It is written after each
sync and before the acknowledgement, so it is never ahead. It is itself synced once a second, and before any file is purged.

A cut before that point is damage, and nothing is changed. So is a cut with a batch behind it that bears this
file's signature, which covers the last second before a power cut. A file that is missing or too short is damage too.

That leaves damage to the very last batch, when a power cut came within a second of it. With peers that makes an old disk, which
the startup check repairs. The only replica syncs `extents` after each batch, before that is acknowledged or the next is begun.

At first, `extents` that were lost or damaged said nothing, so damage to the last batch was then cut off as before. So it was with `extents` from
an earlier time. Now the only replica refuses to start if they are missing, damaged, or more than one batch behind its log. A crash leaves none of those:

- They are durable before the log has any file, and whatever a start recovers is noted before more is written.
- They are always one sector. They used to grow with their numbers, and a power cut could keep the new bytes and the old length.

It refuses even if the log looks whole, since a lost file or a blank batch leaves no trace. The refusal says how to go on with what is there.
A node with peers goes on without them, as an old disk.

`extents` from just before the last batch, with that batch broken, are byte for byte what a power cut in the middle of it leaves. No rule can tell the two apart.
That takes a disk that both lost a synced write and damaged another, which [is not promised](../../docs/promises.md#what-is-not-promised).

A review found two more things. The search for a later batch took a checksum of megabytes for each small batch that was left from a
file's earlier use: 37 s for one file, after any crash of a quiet store. It now steps over those batches. And `dev` answered a damaged
`identity.json` with "already holds a store node; start it". It now says that the folder is damaged.

## Test

In `crates/store-node/src/folder/log_faults.rs`, `a_flipped_bit_in_an_appended_batch_is_never_taken_for_a_torn_end` and
`a_flipped_bit_in_a_rewritten_batch_…` flip four places in every batch. They and `a_sound_batch_shows_that_a_broken_one_before_it_was_not_torn`
failed without the fix. `a_torn_write_is_not_damage` guards against false alarms.
`the_only_replica_acknowledges_nothing_until_its_extents_are_durable` in `power_cuts.rs` failed without that last sync.
`the_batches_of_a_files_earlier_use_are_checked_once` in `log_format.rs` covers the search, and `the_only_replica_is_never_set_aside`
in `crates/store-node/tests/store/disks.rs` failed on the identity.

In `lost_extents.rs`, `a_damaged_last_batch_is_not_cut_when_the_extents_are_lost_or_damaged` and the two after it failed with "it lost a commit", and
`the_extents_keep_their_length` with 20 bytes for 19. `no_power_cut_leaves_extents_that_are_not_believed_nor_does_a_second` guards against false alarms,
by a cut before each file operation of a log's creation, rotation and purging.

## Cost

**With one replica, as in `dev`, each commit takes two syncs in a row, where it took one.**
Otherwise, a write of some 30 bytes to the page cache for each sync of the log, and a sync a second for each log. A node with peers now sets a
damaged log aside and copies everything, where it used to fetch only the end. A folder that was copied file by file while its node
ran is more likely to count as damaged. The folder has one more file for each log.
The only replica needs an operator if it loses that file alone, and each start reads its newest log files once more.
