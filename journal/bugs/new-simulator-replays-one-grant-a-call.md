# The simulator's store client replayed thousands of grants, one in each call

## How it showed

Seed 202701021600286 failed with "requests never ended".

## Cause

The simulator was wrong. A shard lost its leader when about 7,000 grants were not yet persisted. The next leader grants nothing until they are replayed.
The real client sends 1 MiB in each call, which would have been one call here, and is about 64 for a full table. It has no setting for that.

The simulator's client stands in for it. A third of its workers send one grant in each call, so that faults strike in the middle of replays. This one replayed a steady 118 a second, with no pause.
It needed a minute, and the check allows 30 s.

## Fix

After 512 calls of one replay, the simulator's client sends the rest in calls of the real size. The check and its limits are unchanged, and so is any seed with no replay that long. The product is unchanged.

## Test

`a_seed_whose_leader_dies_with_thousands_of_grants_passes`, in `tools/sim/src/tests.rs`, and `a_long_replay_ends_with_calls_of_the_real_size_and_the_next_begins_small`, in `tools/sim/src/store_client.rs`.
Both failed without the fix.

## Cost

Faults have fewer gaps to strike in after a replay's 512th call.
