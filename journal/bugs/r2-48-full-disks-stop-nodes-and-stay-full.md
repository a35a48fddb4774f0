# A full disk stopped nodes, and deleting keys did not cure it

**Found by** independent checks of the store, of the layers, and under stress.

| How it showed | Cause | Fix |
|---|---|---|
| Large keys were deleted, and no room came back | Only a checkpoint shows a deletion to the table. One was made for a sixteenth of the rows, whatever they hid, or for further writes, which were refused. Samples counted rows within a block, not bytes. | Any deletion brings a checkpoint within a minute. On a short disk any change brings one in 3 s, with a compaction, and every generation with a dead row in its sample is cleaned. Samples go by bytes. |
| `each` stopped at the first key that it kept | A stored outcome counted as a write. So did a leaf that was written as it was, and a new escrow counted against a deletion. | None does now, until the reserve is nearly spent: then outcomes do. |
| A restore stopped the nodes | Its batches go straight to the records. | Each looks at the view's flag. `stores spread` waits for room too. |
| A failed merge was tried many times a second | The merge's own thread ended the rest by unparking its parent. | The rest goes by a deadline. |
| Merges and snapshots took all that was left | Nothing asked whether they would fit. | [They ask](../full-disks.md#who-else-takes-room), and the default reserve has room for the largest merge. |

**Cost.** A node with gigabytes of rewritten keys refuses writes sooner. A short node spends up to a third of each table's time on compactions.
A group that has deletions makes a checkpoint at least once a minute. One new report, in cluster version 24. A commit does no more work.

**Tests.** `a_job_that_deletes_a_few_large_keys_from_a_full_disk_ends_and_frees_their_room`, `a_restore_and_a_split_wait_for_room`,
`a_merge_that_has_failed_rests`, `a_table_is_compacted_only_once_what_is_left_of_it_fits`, `a_snapshot_is_given_up_before_it_fills_the_disk`,
and those beside them.
