# Workers that lost their large packets never voted out one that nobody could reach

## How it showed

Three of four workers lost their own packets of over 1,500 bytes. The fourth had a hot key, and renewed, but none of them could reach it. In 40 s it was not fenced.
The three committed nothing, though their commits were small, and were fenced twice each.

## Cause

A worker accuses a silent peer only once [a check of its own link](new-bad-links-outvote-a-healthy-worker.md) is answered, since its pings may only be behind a message that cannot cross. Theirs never were.

## Fix

A connection whose probe is not echoed is dialled again, and that takes no large packet. So if a silent peer's machine does not take a connection within 2 s, or there is no route to it,
it is accused with no check. A greeting that fails does not count, since certificates may fill a packet.

## Test

`they_do_vote_out_one_that_they_cannot_even_dial`, in `crates/engine/src/scripts/rejoining.rs`. Without the fix, the tenure stayed. That script tells the engine of the dial itself.
On real processes, the fourth worker was fenced after 6 s, and the three went on with its key, and were never fenced. `a_worker_that_can_dial_nobody_votes_nobody_out` guards it.

## Cost

Such a vote takes about 5 s longer than any other. A worker whose journal is out or far behind may now accuse a peer that it cannot dial.
No format has changed.

## A peer that takes connections and says nothing

No dial of that one failed, so these workers never accused it. To their engines it looked like a healthy peer whose pings are behind a large message.

Now a greeting that has taken 2 s is [made again](../../crates/worker/src/peers/outbound.rs) on a connection whose segments have 536 bytes at most, in both directions. If that takes 2 s too, no MTU explains it, and the peer is accused as if the dial had failed.
`a_peer_that_takes_connections_and_ignores_even_small_packets_is_unreachable` checks the verdict and the size, on real sockets. `they_vote_out_one_that_takes_connections_and_says_nothing` is given that verdict.
It was not tried on real processes with a wrong MTU.
