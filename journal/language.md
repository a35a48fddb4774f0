# Rust for the system, TypeScript for its users

## The problem

A settle may cost about 100 µs of CPU over all nodes, and the slowest 1% may wait 10 ms.
Three things that we will not write ourselves take most of that: consensus, record storage
and a JavaScript engine. So the language was chosen by the libraries that it can use well.

## Options

The figures are from throwaway prototypes, made before this code, on one shared 32-core
machine. Repeats differed by up to three times, so only the ratios mean much.

| | Rust | Go |
|---|---|---|
| Consensus: a 4 KiB quorum append, p50 | openraft + raft-engine: 0.6-0.9 ms (on a quieter disk) | etcd's raft + Pebble: 1.1-1.3 ms; Dragonboat: 1.6-2.7 ms |
| Records: CPU to read, then put | RocksDB: 8.4-9 µs; fjall: 9-12 µs | Pebble: 16-17 µs |
| JavaScript: 4 gets and 4 puts | rquickjs: 13-20 µs | QuickJS: 15-19 µs; goja: 39-62 µs, and deeply nested JSON killed the process |

JavaScript was a draw, which we had not expected: it is the same engine either way. Go's
consensus libraries are the more proven. Storage decided it. Records are the largest single
cost, they are paid on three replicas, and Pebble takes twice RocksDB's CPU.

Two reasons that we did not measure also favoured Rust. A worker caches tens of millions of
small objects, which is a hard case for a tracing collector. And `Tenure`, `Token` and
`Version` can be distinct types at no cost, with the crate boundary keeping I/O out of the
engine.

## What it costs

RocksDB takes about 40 CPU-minutes to build, and needs libclang. So every `make` target uses
one profile and shares one build of it. fjall builds in 1.4 minutes, but it stalled for
0.7-1.1 s where RocksDB stalled for 0.07 s.

Workflows are TypeScript because that is what their authors write. Native Rust would run
the same function in 1-2 µs, but could be neither deployed to a running cluster nor stopped.
