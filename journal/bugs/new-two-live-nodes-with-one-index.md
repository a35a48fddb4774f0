# Two live store nodes with one index both acted as it

## How it showed

It was found by reading. A second process started with node 3's index, at another address, ran on with no complaint.

## Cause

A node that found another address under its index announced its own again, one revision higher. So the two took turns, and a leader could count one's
acknowledgements and the other's votes.

## Fix

Each run of a node has a random id. A node stops, and says why, if another answers with its index at the address that its peers have for it, or at the one that it gives for
itself. The first is checked before it runs any replica, and before it takes an address over. An empty disk announces itself at revision 0, which never displaces a running node's.

One with an empty folder still announced [a run](new-marker-as-old-as-its-disk.md) before it stopped. The live node took that for proof that its own disk was old: it dropped its marker,
reported lost writes, and made every worker start afresh. So a node that hears of a later run than its disk's now makes both checks before it announces its own.

One with a copy of the live node's folder hears of no later run, and did the same harm whenever it reached its peers before it reached that node. Now every node waits for the first check of its own address.

## Test

`a_second_node_with_a_live_ones_index_stops_and_says_why`, in `crates/store-node/tests/store/operation.rs`. Without the fix, the second node never stopped.
`a_second_node_with_a_live_ones_index_casts_no_doubt_on_its_marker`, beside it, saw the live node stop. So did `nor_does_one_with_a_copy_of_its_folder`.

## Cost

Each node dials itself once a second. One whose address has changed starts up to two seconds later, if the old address is silent. So does one with a marker that gets no answer at its own address.

A node that does not answer cannot be told from one that has gone, so its index can still be taken over, as moving a node requires. If it comes back, one of the two stops
once they are in touch. If the other has gone by then, the first is an old disk with a marker that vouches for it, which is [caught if a peer knows of the other](new-marker-as-old-as-its-disk.md).
