# A client for Java

**The problem.** A Java team had to write the retry rules by hand, though those are what prevents a double payment. The JDK's HTTP client made 490 to 1,340 payments a second,
and a client that was generated from the OpenAPI file did not compile.

**The core is asynchronous.** Java 17 has no virtual threads, so the Go SDK's blocking loop would need a thread for each call in flight. `Call` is that loop as a chain of steps, and a
blocking call waits on its future. Only loops over events, watches, listings and the feed block, since their handlers do.

**A connection has two threads and a plain socket.** The JDK's HTTP client cannot upgrade, and Netty would be a second dependency. Calls append to one buffer, which the writer swaps.

**Futures complete on an executor.** Completing them on the reader is one hop cheaper, but a callback that made a blocking call would then wait for its own thread.

**An interrupt must say whether anything left.** Each attempt asks the call just before it writes, under the lock that stopping takes. So `RefusedException` is never thrown for a copy that then leaves.

**What Java changes in silence, and is refused here.** `getBytes` sends `?` for half of a surrogate pair, which names another key. Jackson by default reads 1.5 as 1 and null as 0, and writes NaN as a string.
A resumed TLS session skips the trust manager, and so the list of revocations, so sessions last a second.

## Figures

`sdk/bench`, with four workers and three store nodes on an idle 32-core machine. The books balanced each time. The goal was half of Go's rate.

| Calls in flight | Go: a second, p99, CPU each | Java |
|---|---|---|
| 1,024 | 95,891, 30 ms, 42 µs | 89,949, 23 ms, 47 µs |
| 1,024, again | 91,843, 26 ms, 37 µs | 102,402, 21 ms, 43 µs |
| 100 | 24,285, 6.4 ms, 44 µs | 22,631, 6.3 ms, 30 µs |
