# A leader that was given time for long messages kept it, though most workers could not reach it

## How it showed

It was found by reading, and then in the simulation. One client sent long messages without a pause, and each leader was late for the others. So the
[holds](26-long-messages-are-sent-for-ever.md#leaders-that-are-slowed-by-their-load) doubled: leaders stayed for 21, 41, 81, 161 and 321 s. Calls took 170 ms meanwhile, which is as documented.

Then a held leader was cut off from four clients of five. It stayed for 62 s, and served them nothing. The runbook says that it is replaced in about a second.

## Cause

A hold took any impairment for the work of the load, for as long as long messages crossed to that leader from anybody.

## Fix

A client's probes also name the nodes that have answered none of them for 4 s. A leader that is so silent for most clients is [not held](../../crates/store/src/health/failover/hold_down.rs),
unless the last that could be held fell silent too. Then it is the load after all.

## Test

In `crates/store/src/simulation/slow_leaders.rs`, `a_held_leader_that_most_clients_cannot_reach_gives_way_though_a_long_message_still_crosses` failed without the fix.
If no silent leader is ever held, `a_long_message_crosses_though_it_silences_every_leader` fails with "it never crossed".

## Cost

A load that silences every leader begins its messages once more. A probe has a new field.

A held leader that answers late, as when it loses a quarter of its packets, looks just like one whose link is full, and keeps its hold. It still serves: in one run it stayed for 161 s,
and calls took 1.1 s at the median. A hold is 20 s at first, and reaches 640 s only after five minutes or more in which every leader was impaired.
