# Loading a deployment's sandboxes at once

A deploy of 1,000 workflows with zod schemas took 16 s, and the goal is 3. Compiling is 0.3 s of CPU, and one load about 3 on a busy machine. A worker has a sandbox for each thread, and loaded them one after another.

They now load on up to half of the cores, so that the rest go on serving. With `leaseflow dev` on 32 cores at a load average of about 200, alternately:

| Workflows | One after another, s | At once, s |
|---|---|---|
| 100 | 16.0, 2.7, 3.7 | 1.5, 1.7 |
| 1,000 | Timed out at 30, and 26.1 | 11.4, 12.1 |

It was not timed on an idle machine, and the goal is not shown to be met. What is left is two loads in a row, the trial and then the real one. Sandboxes cannot share one load, since a heap holds its own addresses.
