# `verify` once took 105 s to get past killing every store node during a split

Not reproduced, and by all the evidence not a bug.

## How it showed

Once, at 140,000 jobs a second, in the fault `crash-in-spread`.

## Cause

That fault's time includes running the spread to its end. [It was measured then](../moving-slots.md#side-by-side): commits stopped for only 1.7 to 3.5 s, and the rest was some ten million
ids moving at 100,000 a second, one group at a time. `ef729a4` made groups fill side by side. [25](25-store-stays-down-after-a-long-outage.md) does not fit, as it takes minutes with a leader that survives.

## What was tried

Three runs of `verify --faults crash-in-spread restart-all --seconds 100 --rate 300 --post-rate 20 --workers 2`, one for each value of `--reboots`, on 32 cores with a load average of 150 to 230.
They had 13 faults of each kind, and in 4 of the spreads every store node was killed. Every promise was kept. The longest fault took 32 s with its spread, and the longest wait was 19 s.

Waits after a restart grew with the number of record groups on the three nodes, from about 6 s with 12 to between 11 and 19 s with 30. `7d5cfc5` was no faster on that machine: 9 s with 12, and 20 s with 24.
The first load was not tried again.

## Cost

None, as nothing was changed.
