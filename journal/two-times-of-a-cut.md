# The two times of a cut

**The problem.** A cut's date was put off by a late segment, and [a restore then gave an older state](bugs/r5-2-restore-gives-an-older-state.md). Readers needed a lower bound too, and so did archives that are already written.

**Which lower bound.** The first guess was the cut's first date. That is wrong when the meta group stalls: the store's clock stands still, workers go on into the next tick, and the stalled tick's first date is after their commits.
A worker enters a tick no sooner than half a second after the store entered the one before. So a cut is whole until the earlier of its first date and half a second after the first date of the cut before.

| Who knows it | Why not, or why |
|---|---|
| The keeper, from readings of both clocks | It needs no version. But the keeper is stuck in a write during an outage, a new keeper has no readings, and the store would still date its gaps wrongly. |
| The store, as each tick ends | It is exact, and takes ten lines. It needs version 27. Chosen. |
| The reader, from the dates of earlier cuts | Ticks never outrun the time, so a cut is whole for at least a tick more than the one before. Three cuts whose dates are 0.5 to 1.5 s apart are taken not to have been put off. That is a guess, and can be fooled by late reports at just those intervals, so it is used only for cuts that have no stored time. |

Before version 27 the store still dates a gap by the cut's date. The keeper's audit widens that gap once the next base is whole.

**Where it is stored.** A cut is in postcard, and cannot gain a field. But its object is a list of items, of which every release reads the last. So the time is an item before the cut, and earlier releases read the archive as before.

**Which times are refused.** Refusing every time between the two would refuse a second or so at each hiccup of a busy store. A cut stands for times until 1.5 s after it is whole, and empty cuts after it extend that. So a time while a cluster was cleanly stopped is usually restored.

**The feed.** We first made `resolved` the earlier time. But a transaction's `at` is documented to equal the next `resolved`, and readers pass that date to `--until`. So the line gained `wholeUntil`, only where the date would be refused.
