# A group that went back to before a spread filled it lost keys of any age

## How it showed

The runbook said that a group which goes on without most of its disks may lose its last writes. But the last writes of a new group are the pages that
its parent handed it, and those have keys that were committed long before. The child served them as absent, and if its disks had come back old, no operator was asked first.

## Cause

A parent dropped its copies once a majority of the child had them. From then on the child's disks were the only ones with those keys.

## Fix

- **A parent keeps its copies until every replica of the child has them**, learners included. Its leader asks them in the background, so neither a spread nor any request waits for
  a node that is dead or slow. A replica that joins later gets no vote until it has them too. The parent's floor stands still meanwhile, or it would drop the child's tombstones.
- **A succession has a child that has gone back filled again.** Nothing else does, so no worker that knew of later values is given the copies. They are the keys as they were
  at the handover, which is where that replica's history stood. The worker logs that the child `lost its writes since`.
- **Keys that no disk has are served as absent only on an operator's word.** When a parent drops its copies, the placement map notes an entry by which the child had them. If all the
  child's logs end before that, it waits, and `status` says to put the newest folders back. After `go-on-without` it does serve: to refuse those keys for ever would also
  stop every export, and every queue that has a key among them, and so leave no way to save the rest.

Two siblings, in a *parent* that had gone back:

- If the child's first nodes had been removed since, the parent refused to take the child back, and served its own old copies in silence.
- Handovers of journals were not mended at all. Recovery read the parent's empty journal, and passed over acknowledged entries that the child still had.

A review put random disks back amid random spreads, and found three more:

- **A succession passed over a child whose parent had gone back before it gossiped the first release**, which takes up to a second. Both then had those keys, and the next spread undid
  the writes that the parent had taken since. Each replica of a child now notes in its own node's placement map that the child has started, before it first votes.
- A child that started only after the succession was unknown to its parent, and a spread placed it afresh. The spread then waited for ever on empty nodes. It now keeps the child's first nodes.
- The placement map noted that entry only after the copies were dropped, so a crash in between let an old disk start with no operator. It is now saved first.

## Test

In `crates/store/src/simulation/forgotten_handovers.rs`. Each of these failed without the fix:

- `a_child_that_goes_on_from_a_replica_that_was_only_behind_is_filled_again`, and the same with a sibling and a grandchild, lost keys.
- `keys_that_no_disk_has_are_served_as_absent_only_on_an_operators_word` never waited.
- `a_parent_remembers_a_child_whose_first_nodes_have_since_been_removed`, and `a_parent_that_has_forgotten_a_handover_leaves_those_journals_to_its_child`.
- `a_parent_drops_its_copies_once_the_replica_that_lacks_them_is_replaced`.
- For those three: `so_does_a_parent_that_goes_back_just_after_its_child_has_the_first_pages`, `a_child_that_started_after_its_parent_forgot_it_is_filled_where_it_is`
  and `a_parent_saves_how_far_its_child_must_be_before_it_drops_its_copies`.

## What is left

Every replica has the keys, the parent drops them, most of those disks are then lost, and the one that is left is put back from an older copy, or was itself being rebuilt. No disk has the keys now,
so no program can serve them. Nor could the parent have known: up to the loss, this run is the same as one in which nothing ever fails. A parent that keeps its copies in the first keeps them
for ever in the second, and a spread then frees no disk, which is half of its purpose. Any longer wait only moves the moment. A founding group loses as much if the disk that is left was being rebuilt, but from an old copy it loses only the writes since.
If that copy is from before the child was created, no disk has any of the child, and it does not start at all. A backup is the remedy for each.

`a_child_that_goes_on_from_an_old_copy_of_a_disk_loses_no_key_from_before_it` showed it. `go-on-without` [now refuses that loss](r3-10-commands-lose-more-than-they-say.md), unless it is told to accept it.

## Cost

While a replica of the child lacks its keys, the parent keeps that half on its disk, drops no new tombstones or forgotten ids, and may log ten small entries a second. That ends when the node is back or replaced.
A succession makes two more calls for each added journal group, each time that it seals. The store's format has changed.
