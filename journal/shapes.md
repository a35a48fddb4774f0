# Other shapes of work

Placement had been tuned on one job. So `bench shapes` has [five others](../docs/reference/benchmarks.md#other-shapes-of-work), with a goal of p99 ≤ 25 ms at 5,000 a second on 16 workers.

Every figure here is one run of 4 s, with the store on tmpfs and no TLS, on 32 cores with a load of 50 to 115. A mean commit took 3 to 18 ms. So counts mean something, and **waits show neither that the goal is met nor that it is missed**. Our one run on a machine of its own had a [starved host](zones.md#what-is-left-of-10-ms), and only `hot-sets` met the goal there.

| Shape | Before | After | p99 after, ms |
|---|---|---|---|
| `hot-sets` | All ran at one worker, with 0.01 handoffs a request | The same | 18 and 23 |
| `large-values` | At only 1,500 a second, 29% were refused or unanswered. 49 KB journaled a request. | None at 5,000. 13 KB, which is the writes. | 47, and 22 at 2,500 |
| `indirect` | 62% refused, 3.4 handoffs a request | 3 of 20,000 refused, 0.02 handoffs | 89 |
| `scattered-reads` | 1.0 handoffs a request | 0.48 | 152 for reads |
| `wide-reads` | 0.2 to 0.4 handoffs a request | 0.2 | 89 for reads |

## Large values

A cold key follows the work, and each release journals its whole value, even after a read. Now a value of 8 KiB or more is kept, and counts as hot as soon as anybody asks for it. We did not try other thresholds. One that is evicted is still journaled whole, so large values that outgrow the caches cost as much as before.

## Keys that are found by reading

Our first two guesses were about placement, and the two larger causes were not. Running it on one worker showed that: it managed 1,000 a second.

| Change | By itself |
|---|---|
| A hot key is not shed if the keys beside it keep changing leaders | Nothing. Sheds stayed at 0.02 a request, since keys in a fight are never together long enough to show it. |
| Nor if its jobs wait for other workers' keys. And it goes to where its work comes from, however busy that is. | No sheds, and the work gathered at one worker. As many were refused. |
| **Guesses stop when they find no more keys.** The guess for a balance was its customer's value, which refers to that balance. So each such run went round until it had no guesses left. | These three were measured only together. |
| **A job that moves to its hot key's flow has ended in its workflow's.** A flow in which no job ends was never reviewed, so one overload limited it for good. | A script had 228 of 256 refused, 3 s after the flood. Now none. |
| A workflow whose jobs all find their hot key at one worker goes there first | |

## Wide reads

Among 64 lukewarm keys, one is nearly always hot by chance. The job went to that one, and the other 63 had to be handed off after it. Now a job that holds n keys leaves them only for a weight of (n - 8)². We did not try other curves. A route that is known beforehand is still followed, since that costs only a hop.

Each cold key that is only read still costs a claim, a release and a write-back. That is what is left in both kinds of wide read, and it needs a read that takes no lease.
