# The archive in spare time, and clients on a beat

Two small changes for one busy machine. Trials are single runs of `bb3b0a76` with throwaway switches, secured, at 200,000 settles a second on an idle 32-core machine.

## The archive

With the archive on, p99 was 23 ms, against 11 without. Twice a second each worker decodes and compresses its journal, on its own three cores.
Half of the slow requests overlapped that, against 16% of the time, and the engine was queued for a core in 29% of them.

| Option | Result |
|---|---|
| Every archive thread in Linux's idle class, and short slices for a worker's network and engine threads | p99 went from 23.8 and 22.8 to 14.4 and 12.8. But those threads also renew a standby's lease, and a thread needs a privilege to leave that class. |
| Upload empty segments, to bound a cheaper encoding | It saved only 2 µs a settle. |
| Two runtimes, one of them idle | Not built. A starved thread would keep the work that it had begun, and the locks of its runtime. |
| **One idle thread, which gets a copy of each long segment's packing** | Chosen |

Packing is pure, and a segment's entries are shared, so a copy costs nothing. An ordinary thread waits a second for the result. It then packs the segment itself, and so does every other for a minute.
The archive is up to a second behind anyway, so that is a lag of two. The two threads share no lock of ours. Segments under 256 KiB never go to the idle thread, so a quiet cluster on a full machine loses nothing.

A new thread inherits its parent's slice, and the network thread starts the archive's threads and the executors. So a worker's prompt threads ask Linux to reset that in their children.

Bases, uploads, TLS and the feed still run on ordinary threads.

## Clients

The Rust client wrote whenever it had a request. In a trial, a generator that released its requests once a millisecond saved 8 µs a settle in all, and added 0.3 ms to p50 and nothing to p99.

A fixed beat would hurt a caller with a fixed window: 64 reads in flight would be held to 64,000 a second. So a connection waits for the next millisecond only while it has four times as many requests in flight as unsent.
By Little's law a request then waits a quarter of a round trip at most. Watches do not count, since they are in flight for as long as nothing happens. The benchmark's generator is unchanged, and so are the other SDKs.

## What they gain

`bench steady --tls --rate 200000 --scale 0.05`, on an idle 32-core machine, alternately. Each run is 8 s. Answers were checked, and the books were not read.
CPU is µs a settle, for workers + store + generator.

| | Before: p50 / p99 in ms | CPU | After | CPU |
|---|---|---|---|---|
| With the archive | 144 / 8,225, and it fell behind | 54.1 + 56.3 + 14.9 | 12.1 / 25.0 | 43.6 + 47.8 + 8.0 |
| | 8.2 / 44.0 | 44.2 + 48.4 + 9.5 | 8.8 / 18.3 | 42.9 + 47.7 + 8.1 |
| | 9.3 / 41.2 | 44.1 + 47.3 + 9.2 | 8.1 / 15.9 | 41.1 + 46.8 + 7.9 |
| With none | 17.4 / 43.0 | 39.5 + 45.5 + 8.4 | 7.7 / 13.7 | 36.4 + 45.3 + 7.8 |

The first and last rows' runs of the old program came first, while the host kept its cores waiting ten times as long as later. So they show nothing.

- **The archive's p99 fell from about 42 ms to 16 to 25**, against 13.7 with no archive. Its worst lag rose from 0.7 s to 0.8. By the trials, that gain is the idle thread's and the short slices'. Those two were not timed apart.
- **The beat saves about 1.3 µs in the generator, and 1 to 3 in workers.** That is half of the trial's gain or less. In the trial the generator also woke less often, which is no gain of a client's.

Short slices were not timed in a crowd, where workers and store nodes share every core.
