# A shortage is not damage

An outside check lowered a running node's limit on descriptors, and wrote until its log rotated.
raft-engine panicked opening its folder, we took [any panic](damaged-disks.md) for damage, and a healthy node
set its data aside. Idle connections with no credentials did that to two nodes of three at once. One failed read of a
table did the same. Replicas meet such trouble together, so a rule that is safe for one node loses a cluster.

## The rule now

No failure is believed when it is first seen. Each stops the node, which says why and opens its disk again.

| It was | The next open | Set aside |
|---|---|---|
| A shortage, or a failed write or sync | Does nothing special | Never |
| Wrong or missing bytes | Reads that log, or that file of a table, through | If they are still wrong |
| A read error | The same | If every open fails on one for five minutes, and [the others serve](bugs/new-failed-reads-set-data-aside.md) |

A copy that was set aside stays until the node has caught up. Before, a third copy deleted the second, which
might have been the only one with any data.

We also thought of believing any finding that two runs both make, with no reading through. A volume that is away for three
seconds makes the same finding three times. That rule remains only for checksums in a table's filters, which no scan reads.

## What raft-engine does with an error

Reading it for this found three ways to lose writes that no panic announces.

- At a start, a **read error in the newest file is taken for a torn end**, and the file is cut there.
- A file that it **cannot `stat` is left out** of the log.
- A failed sync is a panic, **also in its destructor**, which aborts the process.

So it is given [a file system that stops](../crates/store-node/src/log/fail_stop.rs) at its first failure, and we
ask that, rather than raft-engine, what happened. RocksDB needed less: it may report a shortage inside a `Corruption`, so
the system's own words are looked for first.

## Descriptors

A fixed number of connections would have to guess how many files the tables need. Instead, since the system gives out the lowest
free number, a socket with one in the top quarter of the limit is closed. That holds across both ports with nothing to count, and follows
a limit that is changed. A caller that has not yet been greeted is evicted by newer ones, as is any caller of the HTTP
port, so idle connections hold at most a third of the descriptors and keep nobody out.

## The tests

They [replace the C library's file functions](../crates/store-node/src/folder/inject.rs), so RocksDB, raft-engine and our own code all fail
in the same way. [One](../crates/store-node/src/folder/shortages.rs) fails each operation of a short life in turn, once or for good.
[Another](../crates/store-node/tests/shortages.rs) fails each kind under three nodes at once, as they serve and as they start; it aborted the old
code. [A third](../crates/store-node/tests/descriptors.rs) floods both ports, which locked real callers out, and then really runs out.

## Known limits

- A failed allocation, or a thread that RocksDB cannot start, still ends the process. That loses nothing.
- A disk that cannot be read for five minutes, and can then be written, is set aside though it may have recovered, if the other nodes serve. The copy stays.
- A worker's ports have no reserve. It has no files to lose.
