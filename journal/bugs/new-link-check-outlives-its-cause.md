# A check of a worker's own link outlived its cause, and was not excused by a long message

## How it showed

All three faults came with [the check](new-bad-links-outvote-a-healthy-worker.md), before any release.

- Three workers lost their packets of over 1,500 bytes, and made small commits at 30 a second. A fourth froze. They fell to 3 a second, and stayed there after it had expired.
- In a script, a worker was fenced after 7 s because its check was behind a long message that was still crossing, as a recovery's entry may be.
- In a script, two workers had long had a broken link between them. Then they lost their large packets, and outvoted a healthy third.

## Cause

A check was sent again until it was answered, even with nobody left to accuse. Progress excused only the journal's own entries.
And one answer let a worker accuse anybody, for as long as any peer was silent.

## Fix

A check is given up once no silent peer waits for it. Progress excuses it for 30 s. An answer stands only for the peers that were silent when it came.

## Test

`a_check_is_given_up_once_nobody_is_silent`, `a_check_behind_a_long_message_is_no_stall_unless_that_only_trickles` and
`a_check_that_was_made_for_one_silent_peer_does_not_stand_for_the_next`, in `crates/engine/src/scripts/rejoining.rs`. Each failed without the fix.

## Cost

A worker waits 500 ms after one check is answered before it makes the next, so a second accusation may come that much later.
