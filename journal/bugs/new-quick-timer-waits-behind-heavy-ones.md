# A quick timer waited behind CPU-heavy ones

100 timers that each took about half a second of CPU came due on two workers with one thread each. A quick one that came due a second later ran after 46 s, and the last heavy one after 70 s.
Each took effect once, and no worker was fenced.

Timers share one queue and the workers' threads, and nobody can tell which is quick before it has run. [No bound on a wait is promised](../../docs/promises.md#what-is-not-promised).
