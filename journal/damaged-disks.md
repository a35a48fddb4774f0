# Damage that a node could not get past

A store node sorts each failure of its disk into two kinds. *Damage* has it set its folder aside and
copy from its peers. Anything else is taken to pass, like a full disk, and is tried again each second.
The first hour of faults [ended](separate-machines.md#a-log-that-could-not-be-opened) on damage that was
taken for the other kind. An hour harms about ten files, so we looked for more such cases directly.

## The search

[A test](../crates/store-node/src/folder/sabotage.rs) builds a real folder, with log files that have been
rotated, rewritten and recycled, and a table of several runs. Then it removes, cuts, flips, zeroes and
lengthens each file in turn. The node must start by its second try, and read only what it once had.

| Found | How | Now |
|---|---|---|
| A log file that has lost whole batches **aborted the process at every start** | Reading raft-engine, and then the test | Damage |
| A read that fails, as on a bad sector, was tried again for ever | Reading our own code | Damage, in the log, the tables and the identity file |

The first is a panic in raft-engine, which we catch. But it replays its files on a pool of threads, and
our panic hook knew only the thread that had called it. No test within one process has that hook, so
none could have noticed. This one installs the same rule.

**Random places found nothing**, in three seeds of 25 places a file. Checksums turn nearly all damage into
one error, which was handled. The abort takes a cut exactly between two batches. The test aims there
because we had read the library, and it missed twice while we had the length of a header wrong.

## Why not call everything damage?

Then nothing could be tried for ever. But replicas fill their disks, or run out of files, at the same
moment, and all three would set their data aside. A node that is stuck says why, and costs one replica.
So only failed reads were added. Failed writes still count as passing.

That was tried on a real file system too, since the tests' full disk is only a limit on file size. On an
8-core virtual machine, three store nodes shared one ext4 disk, which was filled eight times for 14 s,
under 3,000 jobs a second from `verify --url`. Nodes stopped with `No space left on device`, in the log
and in the tables. None set its data aside, and every promise was kept.

## Known limits

- A log's newest file was still cut at its first damaged batch, which left an old disk. [That has been fixed](bugs/03-damaged-log-is-cut.md).
- Nothing links one log file to the next. If an older file lost exactly its last batches, and those only
  wrote over entries that were never committed, the old entries would be believed. That is from reading
  the code. We know of no fault that cuts a file there.
