# Repeated requests for read leases kept a slow worker's journal behind for ever

## How it showed

In simulator seed 20270102253, a worker started no job in the 30 s after the last fault. It held two keys that four others were asking to read.

## Cause

Each request for a read lease journaled the key's record again, even if that named the asker already, and its reply waited for that entry. Once the journal was behind, the
others asked again, faster than entries were appended. By the time that a reply left, seconds later, its attempt had been given up. While its journal is behind, a worker starts no job.

## Fix

If the record names the asker and is still on its way to the journal, nothing is added. The reply still waits for an append that is sent after the request came, so a holder that
has been fenced gives out nothing. The stamp that it repeats cannot have been revoked: no read lease is given during a revocation, and the end of one changes the stamp.

## Test

`asking_again_for_a_read_lease_adds_nothing_to_a_journal_that_is_behind`, in `crates/engine/src/scripts/sharing.rs`, saw the journal grow with each repeat.
The three scripts after it hold such repeats back past a revocation, fence their holder, and lose them all.

## Cost

None
