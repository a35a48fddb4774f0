# A request that was sent once was answered as a replay

## How it showed

An independent check of a record of requests killed the holder of a hot key. A few requests in a thousand then came back with `Idempotent-Replayed: true`, so a client that skips its own side effect on that mark would never have had it.

## Cause

A worker forwards a request again when the first copy may be lost. The second copy found the first one's outcome, and any stored outcome counted as a replay.

## Fix

An outcome is followed by 48 bits of its request's random seed, which all copies share. Only a request with another nonce is told of a replay. Earlier releases ignore bytes after an outcome, so this needs no cluster version. It costs 6 bytes for each id.

The archive had used the same mark to tell a commit from a replay, and would have put such a copy in the feed twice. It now asks whether the run wrote its id.

## Test

`a_forward_that_is_lost_in_a_broken_link_does_not_wait_out_its_time`, in `crates/engine/src/scripts/links.rs`. The simulator also fails any seed in which an id that was sent once is replayed. The planted bug is `copy-is-a-replay`.
