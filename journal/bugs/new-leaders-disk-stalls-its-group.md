# A leader with a slow or hung disk stalled its group, though its followers were well

## How it showed

It came with [the leader's second sync](new-marker-as-old-as-its-disk.md), before any release. In a simulation, the leader's disk hung. With one client, nothing was answered in 60 s, and
no other leader was elected. Under load, that took over 16 s. With syncs of seconds, 14 appends were answered in a minute, where 973 had been.

## Cause

Two followers can commit an entry without their leader's disk, but each answer now waited for that disk. The leader still sent heartbeats, and told its clients that it was busy.

## Fix

An answer waits for [any quorum's disks](new-follower-forgets-a-commit.md), which need not include the leader's. At first it waited 50 ms for the leader's, and then did without if its followers had the entry.

## Test

`a_leader_whose_disk_hangs_answers_what_its_followers_have`, in `crates/store/src/simulation/outages.rs`, had no answer without the fix.
`a_leader_with_a_slow_disk_saves_a_commit_before_it_answers_if_only_one_follower_has_it`, in `running_copies.rs`, fails if the leader's disk is never waited for.

## Cost

None of its own.
