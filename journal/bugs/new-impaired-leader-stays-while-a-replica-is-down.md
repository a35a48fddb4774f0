# A leader that workers could not reach stayed while another replica was down

## How it showed

It was a known limit. In the simulation, with one node of three dead and the leader cut off from the clients, no call ended, though a majority was up and in touch.

## Cause

The dead node counted towards the median, which so became the impaired node's own delay: nobody suspected it. And followers replace a leader only if they are a quorum without it.

## Fix

- A node that is down, or has been silent for two seconds, is left out of the median, unless all are.
- A follower that has no such quorum asks the leader to hand over, if most of its clients suspect the leader and its own link to it is quick. The leader does so if that follower serves more clients than it does,
  so two nodes cannot take turns.

A leader that is slow for its last follower too still stays. Every commit would need it anyway.

## Test

`a_leader_that_no_client_can_reach_gives_way_while_a_replica_is_down`, in `crates/store/src/simulation/gray_failures.rs`. Without the fix, its calls never ended.
`two_replicas_that_each_reach_half_of_the_clients_do_not_take_turns_to_lead` guards the other side.

## Cost

A new request between replicas.
