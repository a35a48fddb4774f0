# Four planted bugs were missed by their tests

## How it showed

`make planted` found that the short tests of four bugs passed with the bug in. The product was not at fault.

## Cause and fix

Three rules had gained a second guard, which saved the only case that was tested. Each now has a case that only the first guard saves.
The old cases stay, and `bugs.toml` is unchanged, since its filters match the new tests.

- `empty-disk-votes`: a wiped disk has also forgotten its node's last run, so its peers tell it that it is stale.
  `a_replica_that_kept_only_its_placement_map_and_is_still_catching_up_elects_nobody` loses the logs and keeps that run.
- `abandoned-group-revives`: a majority of old disks begins an incarnation, and consults every node to announce it.
  Disks as they were created begin none: `unused_disks_revive_no_group_while_a_newcomer_that_only_a_founder_knows_of_is_slow`.
- `abort-on-damaged-log`: the extents now show that an older file was cut, before raft-engine can panic over the hole.
  `a_node_recovers_from_any_damage_to_any_file` also cuts each file with its extents removed, and asserts that some replay did panic.
- `carry-leaves-out-rewrites`: this test was blind. Its four rounds all fit in the shard's eight calls, so no rewrite waited in the outbox.
  `what_was_carried_forward_includes_rewrites_that_no_call_had_room_for` has nineteen.

## Test

Each of those four fails with its bug planted, and passes without.

## Cost

A few seconds of tests.
