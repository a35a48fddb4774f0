# The local cluster, and what 300 workers showed

Figures are from a 32-core machine that was busy with other builds and tests throughout (load average 90 to 140), so they are upper bounds at best.

## Finding a node's process

Anyone may kill a node, pause it, delete its folder, or start it again by its `command`. `cluster down` and the fault check must still find exactly that process. The options were weighed by reasoning, and only the last was built.

| Way | Why not |
|---|---|
| The pid in `cluster.json` | Stale after a restart by hand, and may by then be a stranger's |
| Ask the node over HTTP | A paused node does not answer |
| A lock in the node's folder | Goes with the folder |
| Search the process table for its command or port | Differs on every system, and needs privileges on some |
| **A POSIX record lock beside the folders** | Chosen. The kernel names the holder, and forgets it when the process ends. |

A record lock is freed a moment before the dying process's ports are, so `kill` waits for more than the lock.

## Import: parallel, yet the later line wins

Batches sent side by side can commit in any order. Lines are therefore dealt into lanes by key, and each lane has one batch in flight, which needs no memory of the keys seen. With 8 lanes through one worker, 2 million small keys took 13.0 s, and exporting them took 6.2 s.

Checking a whole file before importing any of it would make a bad line all-or-nothing, but cannot work on standard input. So both stop at the bad line, with exactly the lines before it imported.

## A full restart of 300 workers never finished

A new cluster of 300 workers and 5 store nodes was ready in 1.7 to 3.6 s. After `down` and `up`, it was still not ready at 120 s, and had used 30 minutes of CPU. Reading the code showed three things that feed an overload:

1. After 1.2 s, every worker stepped in to recover every ended tenure: up to 90,000 recoveries where 300 were needed.
2. While any tenure awaited recovery, each worker renewed every 50 ms without waiting for a reply, and each reply was a view of 600 members.
3. A call to the store failed after one second even when its leader was working through a queue. Its reply was thrown away, and the call was made again.

The guess was that the first two were the whole story. Now a worker begins at once only the recoveries for which it is first in line, and steps in for others one at a time. It renews early only if its last call was answered. With those two changes alone, two restarts out of three were still not ready when they were stopped, at 10 and 15 s, and the third could not read a key within 5 s.

With all three mended, three restarts in a row were ready in 3.1, 3.1 and 4.0 s, and nobody was fenced. One more, under a profiler, took 7.6 s with its `down`, and two workers were fenced. The last change was not measured alone.

What is left: in that profile three quarters of the time was in the kernel, clearing pages and making connections. A client dials every replica of a group again whenever a call takes over 100 ms, which adds load when the store is already slow.

## One build of RocksDB

Cargo builds RocksDB again whenever the profile differs, or the features of anything its build script uses. So every `make` target uses `--release --workspace`. A new dev-dependency can still break this, by turning on a feature of `syn`, `regex` or `cc` at build time. The sign is more than two `librocksdb-sys-*` folders in `target/release/build`.

Checked in a fresh clone: `make build`, `make demo` and `make test` compiled it once between them. The first build took 7 minutes with 14 jobs.
