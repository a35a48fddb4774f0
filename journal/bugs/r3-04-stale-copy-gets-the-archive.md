# An old copy of the store took the archive, and a restore gave its state

**Found by** an independent check of the archive.

**How it showed.** A dump of PostgreSQL was started while the live workers were down. It waited 5 s, took the archive over, and made a base. A restore then lacked 100 of 150 payments, and exited with 0.

**Cause.** A silent rival was taken to have ended, so that a restored store would go on archiving by itself. A copy has every byte that a restore has, so [no identity](../archive-audits.md) can tell them apart.

**Fix.** Both yield at once. `archive start` notes the head that it finds in the store, as the *predecessor*, and the keeper succeeds only that head or the two that may be on their way. An order is therefore void once the rival has gone on.

That left a second way in. The old cluster's workers, if they had only been cut off, took the restored store for a copy, and disowned its timelines with all their payments. So `archive start` also empties the lineage, and an archive is taken back only from a rival that shares a term.

| Option | Why not |
|---|---|
| Yield, and nothing more | `archive start` would yield too, so no restored store could ever keep its archive. |
| A permit that is an object in the archive, which needs no new format | It must name the one store that was asked. Copies share the count of settings, and the timeline changes as the keeper overtakes. |
| The old rule until the upgrade is finalized | A dump from before the upgrade would take the archive. So below version 26 the takeover is refused, and the operator finalizes or starts an archive elsewhere. |
| Delete taking back | A copy that has all of the archive still looks like the cluster. With a paused live cluster, taking back is what keeps its restores right. |

**Cost.** After a real restore of the store, the archive is off and `status --check` fails until `archive start`. Nothing for a commit. The keeper makes two more writes a second to the first shard.

**Left.** A copy that has every cut, and starts first. Below cluster version 26 no head is announced, so the first two cases of the next section remain until the upgrade is finalized.

Yielding at once made three older weaknesses matter:

| Case | Cause | Fix |
|---|---|---|
| Old disks of our own store, a few seconds behind, took the archive for their own | Disks that are put back are no new incarnation. Their last term stayed open until its keeper's lease ran out, and their clock ran past the head's meanwhile. | A keeper announces each head to its store before it writes it. A head with a greater count is a rival's, whatever the clocks say. Ending the term at the keeper's last word was rejected, since the original must outrank its copy by that same time. |
| A live cluster turned its archive off after 32 keepers in a row had written no head, as in a crash loop during an outage of S3 | The lineage had dropped the term of the head's keeper. | The lineage keeps the two terms that the last announcement names. A longer lineage would only move the limit. |
| A stale copy took an archive that had lost both heads | No head meant no rival. | The archive's last cut stands in for the head, unless the store has heard of that cut. A cluster whose keeper died between a cut and its note, with both heads lost too, yields. |

**Tests.** `a_copy_that_starts_while_the_live_workers_are_stopped_leaves_the_archive_alone`, `no_copy_writes_the_archive_until_the_live_cluster_has_ended`, `an_old_cluster_that_comes_back_does_not_disown_the_successor_that_an_operator_chose`,
`an_archive_that_has_lost_its_heads_is_mended_by_its_cluster_and_not_taken_by_a_copy`, and the simulation in `crates/machines/tests/machines/copies.rs`. The tests of taking back now use a copy that has all of the archive.

## A base could be replaced on a server with no conditional puts

A read before the put [only narrowed that](r2-new-two-bases-under-one-name.md). `archive start` and each base now probe the server, as `standby follow` does, and refuse it.
The test is `no_base_is_written_to_a_server_that_takes_every_conditional_put`.

## Two cuts had one date

After the clocks went back and stayed behind, `restore --to` took the later cut with no word. It looked for a second cut only in earlier bases, and only if the first was over 2 s from the time.

It now looks in every stretch for each place where the dates pass that time, and refuses if there are two. It prints their cursors, which `--to` takes.

| Option | |
|---|---|
| Read every cut | Five million objects for a month |
| Have the keeper mark each setback | Exact, but no archive that exists has the marks |
| **Halve each range whose ends put the time within its own length, and 30 s** | Under 400 reads for a day of cuts, as its test counts. It overlooks only a clock that left by more than that and came back, and those dates were the wrong ones. |

The tests are `a_date_that_two_cuts_have_is_refused_and_a_cursor_gives_either` and `a_clock_that_goes_back_in_a_day_of_cuts_is_found_in_a_few_hundred_reads`.
