# A worker on a slow link keeps its hot keys

## How it showed

Four workers each had four clients, which moved money between eight keys. Every packet to or from the holder of those keys was delayed. This is what each of the other
three workers did in 20 s, from 5 s after that began. With no delay at the holder, each committed about 2,700.

| Round trip | Committed | Answered 503 | Longest wait | The keys |
|---|---|---|---|---|
| 240 ms | 148 | 0 | 0.7 s | stayed |
| 600 ms | 44 to 54 | 8 to 24 | 1.8 s | stayed |
| 900 ms | 32 to 35 | 8 to 16 | 2.8 s | stayed |
| 1.2 s | 16 to 18 | 32 to 44 | 3.4 s | stayed, though in another run it was fenced |
| 1.6 s | about 1,450 | 4 to 16 | 5.9 s | left, since it was fenced |

Those requests had no ids. With ids, the slow worker was fenced at 600 ms and at 1.2 s, and the rest went on. At 900 ms it kept two of the keys: the others waited up to 10 s, and one request timed out.

Nothing was lost, and no answer was wrong. No bound on a wait is promised, so the waits alone would break nothing. But one slow node has the rest fail much of a light load, with `the link to the worker that was running it broke`,
and that does not end by itself. So P65 does not hold, and `promise-check` with `--endure --kinds delay_one` can fail.

## Cause

A sibling of [51](51-cut-off-worker-keeps-hot-keys.md). Work goes to a hot key's holder, and waits for its commit. A holder sheds its keys if its claims go unanswered for 2 s, and is
fenced if it cannot renew or commit. This one does all of those, only slowly. Placement does not weigh how long a worker's commits take.

## What is left

It is not fixed, and no fix has been tried. A worker would have to shed its keys when its commits are much slower than another's. It cannot go by its own alone: when the store
is slow for all, keys would be passed round for ever, as in the first fix for 51.

## Test

`a_worker_on_a_slow_link_gives_up_its_hot_keys`, in `crates/engine/src/scripts/placement.rs`, is expected to fail.

## Cost

None.
