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

## What is left

A peer that renews and takes connections, and then says nothing, is still not accused by these workers. No dial fails, and their checks are never answered. It keeps its keys, and their work on those waits. Nothing is lost.

No fix was tried. To their engines it looks like a healthy peer whose pings are behind a large message, and that one must not be voted out. A fix needs a further sign from the connection.

`they_vote_out_one_that_takes_connections_and_says_nothing` is expected to fail: after 60 s the tenure is still there. It would have to be given that sign too.
