# The worker's shell

The engine has no I/O, so something must carry its inputs and actions. That should take a small part of the 100 µs that a workflow may cost over all nodes, and user code must never be able to delay a renewal.

## The shape

One thread has the engine, and the connections to peers and to the store. It takes everything that has arrived, and polls once. Intake threads read clients' requests and call `keys`, and executors call `run`. These are reasons and not measurements:

- An endless loop in `keys` stalls the clients on its thread until its limit, but never a renewal or a peer.
- `keys` on the executors would save two threads, but the engine closes a batch when it believes that an executor is free.
- Answers and peer messages are encoded straight into the socket's outbox. That makes the bound exact in bytes, and needs no task or channel for each request.
- One budget bounds requests in both count and bytes, by charging each 2 KiB beyond its size.

At first the engine had a thread to itself, all sockets shared a pool, and `keys` had threads of its own. Commit 00d5105 changed that, to save wake-ups. On an 8-core virtual machine at 8,000 settles a second, with the store as the bottleneck, three alternating runs gave:

| Shape | µs a commit | p99 ms |
|---|---|---|
| First | 135, 150, 158 | 124, 127, 38 |
| Now | 149, 146, 141 | 56, 48, 35 |

So no gain in CPU was shown. The tail was shorter in these runs.

## What it costs

These figures are for the first shape. [Later ones](worker-speed.md) are for the present one, and so is [the trace of its hops](worker-threads.md).

One worker on an in-memory store that answers after 0.3 ms. Each request has an id and adds to four of 20,000 keys. Closed loop, 4 s each, on a shared 32-core machine with a load average of 17 to 20. CPU is in µs a request.

| Way | In flight | A second | Client | Sockets | Intake | Driver | Executors |
|---|---|---|---|---|---|---|---|
| Batched, malformed arguments (never reaches the engine) | 2,000 | 837,000 | 1.0 | 1.1 | 1.6 | 0.1 | 0 |
| Batched | 2,000 | 92,900 | 2.2 | 1.2 | 5.5 | 10.6 | 11.1 |
| HTTP | 500 | 48,200 | 13.5 | 28.7 | 9.2 | 14.6 | 13.4 |
| HTTP again, under `perf` | 500 | 66,600 | 11.9 | 23.2 | 9.3 | 11.8 | 13.3 |
| HTTP | 16 | 9,300 | 16.6 | 40.8 | 16.9 | 25.5 | 19.0 |

Batched, the driver's thread is full, so it sets one worker's ceiling. HTTP adds over 20 µs. Its profile was flat apart from the kernel's wake-ups, so axum stayed.

With three real stores and four workers, at a load average near 70, workers spent 45 µs a request batched (47,600 a second) and 96 µs over HTTP (15,800 a second). With 400,000 requests kept in flight, the one worker that we watched peaked at 229 MB, and no tenure was lost. The machine was far too busy for those rates to mean much.

## Losing a peer

A sender probes each second, and replaces a connection that does not echo within two. TCP's own timeouts were rejected because a proxy hides them. A closed connection is dialled again at once, and a refusal is reported to the roster. On the real cluster, a workflow that needed the key of a lost worker took 0.18 and 0.23 s after SIGKILL, 0.12 and 0.18 s after SIGTERM, and 2.05 s after SIGSTOP under a 2 s lease.

Probing every link each second did not scale. With 300 workers on 17 machines, the network's packet rate saturated, probes missed their time, every link dialled again at once, and the cluster was still down 90 s after its load had ended. Now a link is probed only after it has been used (or every 30 s), pauses at random after a timeout, and dials only when it has something to say. The roster also names at most eight suspects for everyone to ping. [Separate machines](separate-machines.md) has the runs.

## What we got wrong

- We assumed that the engine would wait for the current deployment. It knows nothing of code, so a worker that had just joined could run a workflow before it had any. The driver now holds back work until it has loaded what was current when its tenure began.
- A deploy first waited for live workers only. One that the roster has given up on can commit until it is sealed, so the deploy now waits for those too.
- Several tests assumed that writing a new key leaves its lease with the writer. The engine then let every such key go at once, so they had no lease to fight over. They now check who holds the key before the fault.

## Left open

A runaway `keys` is skipped for two seconds after it first hits its limit, since it is only a hint. A runaway `run` cannot be skipped. With 1, 8 and 64 of them always in flight at a worker, a bystander there at first waited about 0.01, 0.3 to 0.6, and 0.5 to 0.8 s. So the engine now [batches such a workflow apart](../crates/engine/src/scheduler/runaways.rs), on one executor at most. Workflows that are slow but within their limits still get no fair shares.
