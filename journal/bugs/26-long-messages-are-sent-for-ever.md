# 26. A message that took over a second to cross was sent again for ever

## How it showed

Over links of 100 Mbit/s: four commits of 15 MB stopped the cluster, a dead worker's journal with such an entry was never recovered, and 24 workers never
loaded a deployment of 3 MB. With slow followers, Raft did the same at 2 s. Between workers, a backlog made a sound link look broken, and a worker was fenced.
On PostgreSQL, a commit of 16 MB over 25 Mbit/s cost each worker that tried it its tenure.

## Cause

Every timeout waited for a whole frame, and every retry began again at its first byte.

## Fix

A reader reports *parts* while a frame is arriving (`Reader::next_or_part`), at most ten a second. Since a sender cannot tell what its kernel took from
what has arrived, the receiver says so.

| Exchange | Sign of life |
|---|---|
| Calls | Parts of an answer. `Progress` from the leader, while the call arrives or a follower is taking an entry that is not yet committed. |
| Claims | Parts of a notice, and `Progress` |
| Raft's appends and snapshots | A notice from the follower, which the leader now reads while it writes |
| Between workers | An echo that was not asked for. Both ends also tell their engines, which then count no ignored pings. |
| PostgreSQL | Bytes that move on the socket. A server sends no notices, so after a long call has failed, the next get twice the silence or twice the `statement_timeout`. |

- A write fails only if it makes no progress.
- While a long message is crossing, a silence of 4 s is borne, doubling to 64 s each time that one is cut off. A node that shows no progress gets what it did
  before. The search for a later leader still begins after 250 ms, so failover from a dead or frozen node is no slower.
- Progress at a journal's group resets the worker's stall. Otherwise it was fenced after 5 s, and the largest commit never finished.
- On a link with a deep queue, a long message makes its leader's probes late, so the leader was replaced and the message begun again. At 25 Mbit/s and 200 ms,
  leaders were replaced 2,356 times in six minutes, and a journal was never recovered. Now a leader that turns impaired just after another is
  [held](../../crates/store/src/raft/replica/hold_down.rs) for 1 s, and each further one for twice as long.
- Code is fetched and deployed on a session apart from renewals. We did not add jitter: the link is the limit, and each worker now gets its copy once.

## Test

`crates/store/src/simulation/narrow_links.rs` has a message of 20 s for each exchange. Without the fix six of its tests failed, most with "it never crossed".
The seventh checks that failover is as quick in the middle of one. `a_peer_is_told_that_its_long_message_is_arriving` is in
`crates/worker/tests/worker/cluster.rs`, and the engine's two are at the end of `crates/engine/src/scripts/links.rs`.
`crates/postgres/tests/postgres/slow_links.rs` also failed with "it never crossed".
In `if_every_leader_turns_slow_each_is_given_longer_than_the_last` (`gray_failures.rs`), none led for more than 1.5 s.

## Cost

The store's protocol has new notices. A worker on a link that only trickles keeps its keys while its append is getting on, where it used to be fenced.
A worker that fetches code keeps one more connection.
If two leaders in a row are impaired within 10 s, the second is replaced a second later.
A leader that loses its majority in the middle of a long message is left up to 750 ms later.
