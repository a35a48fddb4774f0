# Five minutes of failed reads set data aside, even on every node at once

## How it showed

The journal had it as a known limit, and a test with failing reads confirmed it. If a volume is away from under most nodes for five
minutes, and renames still work, they all set sound data aside. The store then does not come back with the volume.

## Cause

Time alone was taken for proof that the sector was bad.

## Fix

After the five minutes, the node asks the others for their status. It sets its data aside only if every group has a leader
elsewhere, which then has every acknowledged write. Otherwise it keeps trying its disk, and says why in its status.

After every machine has restarted, the others wait for this node and have no leader. So if it can read where its logs end, as when only a table is bad, it also
sets its data aside if all the other replicas answer, none is empty, and some log of each group is as long as its own.

## Test

`data_that_cannot_be_read_is_kept_until_the_others_serve_without_it` in `crates/store-node/src/folder/only_copy.rs` failed without
the fix. `the_store_serves_without_a_node_only_while_a_majority_is_left` in `crates/store/src/simulation/scripts.rs` covers the question,
and `a_node_with_a_bad_sector_mends_itself_once_the_others_serve` in `crates/store-node/src/node/tests.rs` covers the two together.
`after_a_reboot_a_bad_sector_is_mended_if_the_others_have_all_that_its_logs_do`, beside it, waited for ever.

## Cost

A node with a bad sector waits for the others to serve before it mends itself. If they are waiting for it, and its logs cannot be
read or are longer than theirs, an operator must move its `data` away. [Only an operator can know](exclusions.md#x1-after-a-reboot-the-store-waits-for-every-node) that this is safe.
