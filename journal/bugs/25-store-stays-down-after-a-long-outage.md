# 25. After some minutes without a majority, the store stayed down though every node was back

## How it showed

The surviving leader gained a socket for each worker, group and second, until it had none left for the nodes that came back and needed its report.
A node whose disk hung leaked in the same way, and ignored SIGTERM.

## Cause

A leader with no quorum stopped draining its queue. Workers hung up after a second and sent again, so dead copies filled it. Each new connection then
waited for room, was not read, and so was never seen to close. With a hung disk, reports, votes and appends waited for the disk and not for their callers.
Clients and peers drew on the same descriptors. And a node that stops joins its threads.

## Fix

- A client's connection ends once its leader has had nothing to say for 2 s. The proposer sweeps abandoned requests out of its queues while it waits.
- Every exchange that waits for a disk or a quorum is given up when its caller hangs up (`Connection::while_open`). A follower reads appends apart from
  Raft, so it sees a hang-up too. A connection for claims that is too full to be read ends after 16 s without an answer.
- A follower reads nothing from a new connection for appends until its Raft has answered, and closes it after 2 s. A review found that without this, a node
  whose disk hung still grew by 0.9 MB a second: Raft waited to save a vote, and its queue kept the entries from each connection that the leader had given up on.
- Clients get no descriptor in the top three eighths, nor the last 4,096 connections. Files keep the top quarter, and peers the rest.
- A store node, or `dev`, that outlives SIGTERM by 10 s exits with status 1.

## Test

- `crates/store/src/simulation/outages.rs`. Without the fix, `a_leader_with_no_quorum_lets_go_of_clients_that_have_hung_up` went from 8 connections to 133,
  and `nor_does_a_node_whose_disk_hangs_keep_its_callers` from 20 to 98. `nor_does_it_take_entries_that_could_only_queue_for_raft` failed on the bytes that it took.
- `crates/cli/tests/end_to_end/shortages.rs`. `a_store_nodes_clients_leave_room_for_its_peers` gave up waiting for readiness, with all else fixed.
  `a_store_node_whose_disk_hangs_still_stops_when_it_is_told_to` failed with "it ignores SIGTERM".
- By hand, with six workers under load and a majority down for ten minutes: the survivor stayed at 170 to 175 descriptors and 299 to 317 MiB, and commits resumed 4 s after the nodes started.

## Cost

A store node has an eighth of its descriptors fewer for workers. A request that waits out 2 s with no quorum is sent again.
