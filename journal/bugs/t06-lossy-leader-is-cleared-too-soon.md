# T6. A node that lost a quarter of its packets now and then caused extra elections, or was taken for sound

## How it showed

`a_leader_that_loses_a_quarter_of_its_packets_gives_way` failed on seed 248, with more than one election in 12 s. Its one-way twin failed on seed 257, where `status`
blamed the links between nodes, and named a sound one.

## Cause

The tests are right, and the store had three faults. The last two were traced on other seeds that failed like 248, after the first was fixed.

1. A suspect was cleared after ten timely rounds, which a lossy link often has by chance, and it then took five late rounds to suspect it again. If most observers were in that gap at once, the advice changed.
2. Sound replicas gave the impaired node their pre-votes. Either it won, and had to be replaced again, or it reached a later term, with which it deposed the sound winner once its packets got through.
3. A follower that had missed heartbeats began an election, and the other follower, which still heard the leader, turned it down. It then no longer counted among those who wanted a new leader, so the impaired one stayed.

## Fix

1. Flap damping. For three seconds after a node is cleared, one late round makes it a suspect again. It then takes three seconds to clear, and not one.
2. An impaired candidate gets no pre-vote while the sound replicas are a quorum, until the group has had no leader for two seconds.
3. A replica that is campaigning in a later term counts against the leader.

## Test

`a_node_that_is_late_again_just_after_it_was_cleared_is_suspected_at_once_and_for_longer`, in `crates/store/src/health/detector/mod.rs`, failed without the first fix.
The others have no script of their own. They show in the two simulations, which are unchanged, on about one seed in 400. With all three fixes, both passed `STORE_SEEDS=0..500`.

## Cost

A node that has flapped leads again up to two seconds later. If only an impaired node can win an election, that takes up to two seconds longer.
