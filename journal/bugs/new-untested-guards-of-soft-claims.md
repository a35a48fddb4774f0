# Two guards of soft claims had no test that could fail

## How it showed

Two bugs that were [planted in the store](../simulation.md) failed no seed: a leader that reuses its epoch after a restart (S1), and a client that accepts a reply which it
had in hand when it heard of a later epoch (S7).

## Cause

Both guards are right. The second race needs a reply to stay unread for a whole election and replay, and the seeds' clients read at once.

The first cannot be reached with openraft 0.10.2, where a leader that restarts always needs a higher term. Our own check, that an epoch is above the vote that was on the disk, is a second
line of defence against a version that resumes a leadership.

## Fix

A script and a planted bug for each. The product is unchanged.

## Test

In [`simulation/epochs.rs`](../../crates/store/src/simulation/epochs.rs):

- `s01_a_leader_that_restarts_begins_a_new_epoch_and_awaits_its_grants`. `epoch-resumed-after-restart` makes the epoch repeat and removes our check, and a rival is then granted a key that is held.
  With our check left in, it fails only because nothing is granted. With just the check removed it passes, as it must while Raft never resumes.
- `s07_a_grant_that_is_still_unread_when_its_client_concludes_is_ignored`. With `unread-grant-accepted`, two tenures hold the key.

## Cost

None.
