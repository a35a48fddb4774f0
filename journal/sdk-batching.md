# Batching in the SDKs

## The problem

Our rates were measured with the Rust client, and nobody's application is written in that. Over HTTP, a Node process spent
140 µs on each settle and a Python one 250, and neither could follow [advice](learned-routes.md).

## Which protocol

| Way | Why not |
|---|---|
| Bind the Rust client | A native module for each platform and runtime, and cgo for Go. |
| A batch call in plain HTTP | Every answer would wait for the slowest in its batch. |
| A third spelling, in JSON lines | Easier to read, but the worker would parse each call twice, and have one more mechanism to keep the same. |
| **The frames that we have** | They need 150 to 200 lines in each language. |

One thing in them could not be written by hand. Advice named its requests by an XXH3 digest, which would have meant a dependency or a
port in every language. It now spells out the workflow, the member and the value, which is version 4.

The cost is that the frames follow our Rust types, and their version will rise again. So any failed upgrade falls back to HTTP, whose
shapes are fixed, and is tried again each second. A mismatch is then slow and not broken. It is also silent, so each SDK has tests that
fail unless its calls really share one connection.

## Keeping the meanings

A return is decoded into the body that HTTP would have given, under the one retry loop, which hardly changed. The rest is what
sharing a socket adds:

- **One bad frame would fail everybody's calls.** So a call that is large, or that a frame cannot carry, goes by HTTP and is refused there.
- **A proxy may leave an upgrade hanging**, as our own test relay turned out to. A call waits for the upgrade for half of its attempt, and then uses HTTP.
- **A dead socket no longer goes with its request.** It is closed after a second of silence that follows an expired call.
- **Advice may name a worker that only this client cannot reach.** It would keep coming, and each run would lose a second. So a route is followed only over a connection that is already open.

Python's blocking client could have had a pool of upgraded sockets, with one call on each. That is not batching, and is a second
transport. It now runs the asyncio client on a thread, and the generators that kept the two alike are gone.

## Figures

`sdk/bench`: one process in a closed loop, against four workers and three store nodes on the same quiet 32-core machine, with 221,200
accounts. Runs of 3 s after 2 s of warm-up, and the books balanced after all of them. CPU is the whole client process's, making up the rides included.

| Client | Protocol | In flight | Settles a second | p99 ms | CPU µs each |
|---|---|---|---|---|---|
| Node, before | HTTP | 128 | 8,457, 8,365, 7,735 | 34 to 39 | 135 to 150 |
| Node | Batched | 1,024 | 58,876, 57,173, 63,745 | 29 to 34 | 20 to 21 |
| Python's `AsyncClient`, before | HTTP | 64 | 3,073, 4,130, 4,763 | 17 to 24 | 210 to 325 |
| Python's `AsyncClient` | Batched | 256 | 18,702, 18,265, 15,623 | 19 to 23 | 53 to 64 |
| Python's `Client` on threads, before † | HTTP | 64 | 1,895 | 113 | 737 |
| Python's `Client` on threads † | Batched | 64 | 3,294 | 31 | 372 |
| Go | Batched | 1,024 | 80,044, 104,737, 104,567 | 22 to 44 | 36 to 42 |

† One run of 1.5 s. With a single thread both took 1.8 ms a call, but its CPU rose from 339 to 599 µs.

The goals were 50,000 for Node and 15,000 for Python. Both are met, with little to spare, since each is bound by one core. **Python's blocking
client misses its goal**, and more threads will not help: they take turns at one lock. What routes add was not measured apart.

## Tuning

Node first did 50,709, 48,576 and 50,595. The savings are in CPU, from runs on a busy machine.

| Change | Saved | |
|---|---|---|
| A lost answer is a value and not an exception, so two async frames go | 13% | Kept, and it is less code |
| Routes are matched by a loop, not a regular expression | 6% | Kept |
| Plain arguments skip the replacer of `JSON.stringify` | Nothing | The profile had charged it 10% |
| No timer for each call | 4% at most | Not built |
| Python's blocking client has a queue of its own, in place of `run_coroutine_threadsafe` | 25% | Dropped: it is still far from the goal, and an interrupted call would go on retrying |
