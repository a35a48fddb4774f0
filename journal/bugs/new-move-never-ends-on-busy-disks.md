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

## What is left

The first has [been fixed since](r2-50-move-never-ends-on-busy-disks.md). The case with a hung log is open.
