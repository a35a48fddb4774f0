# Importing a collection

A million shuffled entries took 58 s, which was 20 times as long as 100,000. In order they took 17 s.

A batch has 1,024 entries. Once a tree has more leaves than that, a shuffled batch gathers, rewrites and logs a whole leaf for nearly every entry. A sorted one fills about 25.
And all the batches of one key went one after another, so that of two lines the later wins.

| Option | Verdict |
|---|---|
| Larger batches | A transaction of a hundred thousand pages would hold up the collection's other users, and the cost would still grow faster than the input. |
| Build the pages in the command, and load them | It cannot add to a collection that is in use. |
| Sort what fits in memory, and send that | Each pass rewrites every leaf, so the time is quadratic again beyond a million entries. It is what happens when no file can be written. |
| **Sort it all, through a temporary file** | Chosen. The sort is stable, so the later of two lines still wins. |

Sorted batches share no entry, unless two lines of one entry fall on both sides of a boundary. Four are in flight, and a batch at such a boundary waits for the earlier ones.
Plain values are sent as they are read, and so before the entries. A file that has both for one key is refused in either order, as before.

The sort is our own. It merges each partition's runs apart, so that all partitions are sent at once, and it must go on in memory if the file fails.

In three alternate runs on an idle machine, 10,000 and 100,000 shuffled entries took 0.1 to 0.2 s and 2.2 to 3.8 before. Now 100,000 take 0.6 to 0.9, and a million 7.1 to 7.7.
The sort and the four batches in flight were not timed apart.

## What limits it now

One executor thread. A batch runs three times, as it finds the pages that it needs, and each run checks every entry's JSON again. That was 7.6 µs an entry in all, on a busy machine.
A run could trust the check that its request has passed. That was not tried.
