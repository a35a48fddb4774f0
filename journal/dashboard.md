# The dashboard, and gathering a cluster's figures

## The problem

A browser can talk only to the worker that served it: the others are other origins, with
other certificates, and may not be reachable from it at all. So that worker must gather the
figures of up to 300 others, and it matters most when some of them are down.

## Where the figures travel

| Way | Verdict |
|---|---|
| Scrape each worker's `/metrics` | A worker would need a client's token, and would parse 300 pages of text a second. |
| Add them to renewals, and read them from the store | It loads the roster all the time for a page that is seldom open, and shows nothing when the store is down. |
| **Ask over the peer port, when somebody looks** | Chosen. Mutual TLS already covers it. |

Only the last was built. With 40 idle workers, on a machine with a load average near 90, ten
calls a second apart took 1.9 to 6.1 ms each and gave 12 KB. The gathering worker used 85 ms
of CPU in those ten seconds, and 66 ms in the ten before. 300 workers were not run. By
proportion they would take about 15 ms of CPU a second, and more once samples have hot keys in
them. That is on a thread that reads requests, and not on the engine's.

## Who works out rates

Differences taken by the gatherer go wrong whenever a worker restarts or misses a turn, and
leave the first answer with no rates, which is the only one that `leaseflow status` gets. So
each worker samples itself each second, and adding samples up needs no memory. The price is
that samples are not simultaneous: a key that has just moved can be in two, and the newer wins.

Quantiles cannot be added, so samples carry histograms. The Prometheus library's histogram takes
a lock for each wait, and doublings alone are too coarse to draw. Ours is an array of atomics
with four buckets to a doubling. Its first version ended the buckets with `f64::MAX`, which
the library prints as a number rather than `+Inf`. Prometheus would have computed no quantile,
and the alerts on waits would never have fired. A unit test caught it.

## Counting by workflow

The driver already sees each request and its answer on one thread, so the tally is there: one
lookup of the name, and no lock. Its cost was not measured. Keeping the first names seen would
let any client fill the table with nonsense, so it follows the deployment instead. A ring of the
latest aborts would hold nothing but the commonest one, so it keeps the latest of each kind.

## A wrong guess about scopes

The overview has keys' names in it, so at first it needed the `read` scope. But a worker that
cannot reach the store honours only `monitor`, since it cannot hear of revocations. The page
would have gone blank just when it should say which store node is awaited. It now needs
`monitor`, and leaves the names out for whoever may not read.

## The page

No framework and no build step, so that the program still builds with Cargo alone. Redrawing a
page each second would lose the reader's selection, so twenty lines patch it instead. The policy
requires Trusted Types and allows no policy for them: the browser itself then throws if a later
change ever assigns a string as HTML.
