# A worker that could not commit took keys again after each fence, and stalled all the others

## How it showed

A sibling of [49](49-leader-that-loses-large-packets.md). Packets of over 1,500 bytes were dropped between one of four workers and the store node that
led the journals. That worker was fenced 12 times in 28 s. The other three, whose links were sound, made a tenth of their commits, and waited over 2 s for many.

## Cause

A worker that has been fenced shows that it can reach its peers before it serves again, but not that it can commit. Each new tenure took
the keys that its clients asked for, stalled, and held them until it was fenced too.

## Fix

After a tenure that ended stalled, the next ones serve only once a trial append of 9,000 bytes has been answered. It has the number 0, so no journal
keeps it. Meanwhile the worker is not ready, turns requests away, and is offered no hot keys. After 20 s it serves anyway, since every worker may have the same fault.

## Test

`a_worker_that_could_not_commit_takes_no_keys_until_its_journal_answers`, in `crates/engine/src/scripts/rejoining.rs`. Without the fix, it took the key at once.

## Cost

One round trip more before such a worker serves. If large packets are lost, it serves no small requests either, for 20 s at a time.
While the fault lasts, the keys that it takes at the end of each of those still stall for about 2 s. No format has changed.
