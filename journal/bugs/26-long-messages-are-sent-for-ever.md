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
  At first that had no bound, and a review found a worker keeping its keys on a link of 130 kbit/s until its commit had crossed, after 79 s. Now progress excuses
  30 s since the last durable append, and 4 s more for each megabyte in flight. Between workers it excuses 30 s.
- On a link with a deep queue, a long message makes its leader's probes late, so the leader was replaced and the message begun again. At 25 Mbit/s and 200 ms,
  leaders were replaced 2,356 times in six minutes, and a journal was never recovered. Now such a leader is [held](#leaders-that-are-slowed-by-their-load).
- Code is fetched and deployed on a session apart from renewals. We did not add jitter: the link is the limit. But all workers fetch at once, which fills the leader's link and has it
  replaced, and each then began again at the next. So that session finishes an answer that is arriving, for up to two minutes.
  In one run each on a crowded machine, 16 workers at 10 Mbit/s took 158 s and 91 changes of leader before, and 105 s and 20 after. A full link still gets some leaders replaced.
- `46c6cca` had a leader send two copies at a time, and was undone. Where each of 40 workers had its own link of 10 Mbit/s, the largest deployment took 48 s and `deploy` failed, against 4.5 s
  without it. Ten workers that froze in the line cost the others 38 s. Nor was it quicker when all shared 10 Mbit/s: 142 s against 97.

## Leaders that are slowed by their load

At first, any leader that turned impaired within 10 s of another was held for 1 s, and each further one for twice as long. On a starved machine, four commits of 15 MB
over 100 Mbit/s still once had no end in 70 s. That rule could not see why a leader was late, so its holds and its memory had to be short. And a group was handed back
to its preferred leader three seconds after that was rid of its load, which began the transfers again, and was no new series.

Now each process notes the nodes that messages of 256 KiB or more are [crossing](../../crates/store/src/health/detector/crossings.rs) to or from, and workers pass that on in their probes.

- The first impaired leader is replaced at once, whatever it is being sent. Its own link may be narrow.
- If long messages were crossing to that one, the next is [held](../../crates/store/src/health/failover/hold_down.rs) for 20 s, and each further one for twice as long, if the last needed most of its hold. A series
  is remembered for a minute. A hold ends within 5 s once nothing long is crossing to that leader.
- With no long messages, no leader is held. Nor is [one that most workers cannot reach](new-held-leader-is-out-of-reach.md), unless the one before fell silent too.
- While any are crossing, a group is not handed back, for up to a minute, or for as long as they slow its leader.
- The preferred leader is never held. At first it was, and one with a narrow link, which seems sound until it leads, kept its own series going. After another node had been slow
  for 3 s just once, it led for 40 s of every 45 from then on, and nine commits in ten were not made.

## Test

`crates/store/src/simulation/narrow_links.rs` has a message of 20 s for each exchange. Without the fix six of its tests failed, most with "it never crossed".
The seventh checks that failover is as quick in the middle of one. `a_peer_is_told_that_its_long_message_is_arriving` is in
`crates/worker/tests/worker/cluster.rs`, and the engine's four are at the end of `crates/engine/src/scripts/links.rs`.
`crates/postgres/tests/postgres/slow_links.rs` also failed with "it never crossed".
`slow_leaders.rs` slows each leader in turn. Under the first rule, `a_long_message_that_slows_every_leader_is_begun_again_only_once` took eight leaders, and in
`with_no_long_message_each_gives_way_as_soon_as_the_first` the fifth stayed for 3 s. They replace two tests in which a delay stood for a long message, and none was sent.
In `the_preferred_leader_gives_way_at_once_each_time_that_it_is_back`, it had stayed until the message had crossed.
`holds_that_were_long_enough_do_not_lengthen_the_next` failed while every hold doubled. A leader that lost a quarter of its packets had then stayed for 55 s.
`code_that_is_arriving_is_not_fetched_again_from_a_new_leader` began again without its fix.
The two about links that only trickle failed without the bounds, one with "it kept its keys".
`a_leader_shows_progress_while_its_heartbeats_are_late_but_not_once_its_quorum_is_gone` fails if the leader's bound of 1 s is 250 ms, and if there is none.

By hand, on a crowded machine, with each store node's port limited to 100 Mbit/s: a commit of 80 MiB during a backup took 15 s once and 50 s once, the backup finished, and
after a full restart just behind that commit, all four workers served in 52 s, with every key right. At 10 Mbit/s, 24 workers loaded the largest deployment in 187 s and
none was fenced, though leaders were replaced 81 times and much was sent again.

Those were under the first rule. With four commits of 15 MB and queues of 200 ms, all workers committed again after 33 s at 50 Mbit/s, and 65 s at 25. Under the first rule that took 59 s and 132 s.
A node that is paused for longer than an election takes still loses its groups, and their transfers begin again.

## Cost

The store's protocol has new notices. A worker on a link that only trickles keeps its keys for 30 s and more, by the bound above, where it used to be fenced within seconds.
A worker that fetches code keeps one more connection, and waits 4 s or more for a leader that falls silent in the middle of it.
If two leaders in a row are impaired while long messages cross to them, the second stays for up to 20 s. A message begins once more each time that the preferred leader is elected among them. Under a steady load of such messages, a node that is back
leads again up to a minute later. A probe has a new field.
A leader that loses its majority in the middle of a long message is left up to 750 ms later.
