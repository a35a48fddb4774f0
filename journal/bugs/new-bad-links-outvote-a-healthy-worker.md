# Workers that lost their large packets voted a healthy one out of reach

## How it showed

It was first seen once [such workers gave up their keys](new-most-workers-cannot-commit.md), but is older. Three of four workers lost their own packets of over 1,500 bytes,
and forwarded large requests to the fourth. In 75 s that was fenced five times before that fix, and eight times after it. Its requests in flight were `unknown` each time.

## Cause

Their pings waited behind a message that could not cross, so they took the fourth for silent. They were most of its probers.
A worker that only forwards appends nothing, so nothing showed that the fault was its own.

## Fix

A worker that finds a peer silent first checks its own link, with the append of a [trial](new-worker-that-cannot-commit-stalls-the-rest.md). It accuses nobody until that is answered.
It serves meanwhile. A check that is not answered is a stall like any other, so the worker loses its keys and goes on trial, [if the peer stays silent](new-link-check-outlives-its-cause.md).

Having a worker accuse nobody for 20 s after a failed trial was tried first. The vote only came 20 s later.

## Test

`workers_whose_trials_failed_do_not_vote_a_healthy_one_out_of_reach` and `nor_do_those_that_have_had_nothing_to_commit_and_they_give_up_their_own_keys`,
in `crates/engine/src/scripts/rejoining.rs`. Without the fix, the healthy worker was outvoted in both. Another there shows that they vote again once their links are mended.
On real processes, the fourth worker was no longer fenced.

## Cost

An accusation takes one more round trip, and an append of 9,000 bytes that no journal keeps. A worker whose journal is out or far behind accuses nobody.
A silent peer stalls a worker that loses large packets, though its own commits were small. No format has changed.
At first such workers [could not vote out one that was really out of reach](new-bad-links-save-an-unreachable-worker.md) either.
If the packets are lost only on the way to one worker, most cannot reach it, and it is rightly voted out.
