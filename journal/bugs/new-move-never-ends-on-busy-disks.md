# A move never ends while the load keeps every disk busy

## How it showed

In a simulation under load, with every disk at 700 ms an entry, a replacement of three replicas had moved one after 1,500 s. It said that the newcomer had not reported.
At 100 ms an entry it had not ended after 400 s either. The groups served throughout.

## Cause

A newcomer gets a vote only if it reports within a second, and is less than half a second behind. Both wait for its log.
The clients write as fast as the voters' disks allow. A newcomer with the same disk must write all of that and what it missed too, so it gains no ground, except by luck.

With the voters at 700 ms, the command took 55 s if the newcomer's disk was quick, and 293 s if it took 350 ms. When every disk was made quick, a command that had waited 150 s ended 7 s later.

## With one log hung

A node whose log has hung is replaced under load, and a second node takes 150 ms an entry. Once the journals have moved, they commit without the second node, and send it more than it can write.
The membership service shares that log, and still needs that node. So it commits nothing, and its own move never ends. In one trial, the command ended 33 s after the second disk was made quick.

## What was tried

The limits for a report, for the lag and for a step were made four times as long. At 300, 700 and 1,500 ms an entry, the command still had not ended after 400 s. That was taken out.

With one log hung, a leader was made to give way only if a majority reported without it. The membership service kept its leader, but committed no more than before. That was taken out too.

`725ed51c`, which is not on main, acts once a leader's last four syncs have each taken 25 ms. It purges the log before it adds a learner, so that a snapshot is sent.
It tests the learner in the background, with limits of eight syncs, and holds clients back meanwhile. Measuring one wait for the log instead missed most busy disks.

| ms an entry | The command took, in seconds |
|---|---|
| 100 | 35 |
| 300 | Over 300 |
| 700, begun at four moments | 255, 199, 255, and over 300 |

The first test below passes with it, but only by its timing. The two that did not end were on their last move. It was left out, since it holds clients back and does not surely end.

## What is left

It is open. A leader would have to slow its clients for a newcomer, or give a vote to one that is far behind. Either lets one bad disk hold up a group that was serving.
Nothing is lost, and the group keeps its old voters.

## Test

`a_move_ends_though_the_load_keeps_every_disk_busy` and `a_hung_node_is_replaced_though_another_cannot_keep_up`, in `crates/store/src/simulation/operators.rs`, are expected to fail.
