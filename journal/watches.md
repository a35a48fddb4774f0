# Watches

A live balance needed a fan-out of the application's own. The aim was 50,000 watches at one worker, told within 50 ms at p99, or 200 ms for a key that changes all the time.

## The design

| Option | Verdict |
|---|---|
| On the change feed | Not built. It is seconds late, and each watching worker would read all of it. |
| Polling | Not built. At 30 ms, 50,000 watches would be 1.7 million runs a second. |
| A job that waits wherever it ran | Not built. A forward that takes long is repeated, so it needs new messages, and a worker's bounds would not be its own. |
| A waiter where the request entered, on that worker's leases | Chosen. No message is new. A commit tests one flag for each key that it changes. |

- **A cold key is shared, not taken.** If watches took keys, two at different workers would wake each other until the key counted as read-mostly, and under a limit on their rate it might never.
  Such sharers and their requests must not make a key hot either, or each write would be followed by seconds of polling.
- **A hot key's home is polled**, every 30 ms, or 100 ms while the result changes. A read lease would stall its writers at each revocation.
- **Equal digests are not enough to answer from the last run.** A value can go A, B, A. A client that saw the second A elsewhere could then be given B. So only a run that began after a waiter came answers it.
- **A run is nobody's**, since its waiters have different tokens. Each is checked as it is answered.
- **A read lease can leave and come back while a run has its value**, so the value is compared when the key is marked.
- **The batched protocol carries them**, since a worker takes 16,384 connections. The answer is a `Found`, so no frame is new in that direction and the protocol's version stays.

## Figures

`sdk/go/bench/watches/run`: three secured workers, 50,000 watches at the first, and writes that enter at the other two. There are 1,000 a second to cold keys and 1,000 to one hot key. Each is timed from when it is sent. The p99s are in ms.

| Version | Machine | Commit | Cold key | Hot key |
|---|---|---|---|---|
| One queue for arrivals and one for all else, a step each in turn | Shared, load 40 | 17–20 | 193–442 | 176–352 |
| The same queues, with equal shares of the tokens | Idle | 6–22 | 280–811 | 293–880 |
| A queue only for waiters who may be missing a change | Shared, load 50 to 60 | 24–32 | 37–57 | 108–112 |

The first guess was wrong. A wait that ended put its subscription in the second queue, and by its turn the client had asked again. So every renewal's run stood in front of the changes.
Only the benchmark shows that. The script shows a change that waits behind arrivals.

A watch that lost its key to a writer asked for it back at once, and was given a read lease before that writer had run. So the write paid for a revocation as well, and 12,000 writes made 7,600 restarts. Its request now waits behind all older jobs.

The watching worker took about 200 MB. With 100 watchers for each key the p99s were 24 and 108 ms. With 25,000 on one hot key it was 1.35 s, as the limit of 100,000 answers a second and one client's process allow.

## What is left

- A key with no value that two workers have watched keeps a record [if its holder ends first](bugs/r2-60-watched-absent-keys-fill-the-disk.md).
- The simulation sends queries as watches, but only `verify` has watches that wait. That has none in a run with an upgrade, since the earlier version takes no query.
