# A worker on a slow link kept its hot keys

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
and that does not end by itself. So P65 did not hold.

## Cause

A sibling of [51](51-cut-off-worker-keeps-hot-keys.md). Work goes to a hot key's holder, and waits for its commit. A holder sheds its keys if its claims go unanswered for 2 s, and is
fenced if it cannot renew or commit. This one does all of those, only slowly. Placement does not weigh how long a worker's commits take.

## Fix

The errors had [a cause of their own](new-slow-link-is-taken-for-broken.md).

A holder whose commits have all taken 200 ms or more for 3 s asks others to time three empty appends. It sheds its hot keys to one that is four times as fast as its own best, and is offered none
until a commit of its own is quick again. So when the store is slow for all, nothing moves.

A key's own work may be what slows its holder, and then every idle worker looks faster. So a commit is allowed 200 ms for each 256 KiB that is on its way. And each such move doubles the 3 s for that key's next, which wears off
at one move in ten minutes. In a script, a key that slowed whoever held it moved 26 times in 200 s without that, and at most 7 times with it.

At first each key went to its own busiest user. Work on two of them then went to and fro over the slow link, and fetched them back, so the others waited for 10 s more. Now all go to one worker.

On real processes, at round trips of 240 and 600 ms, the keys left after 5 to 9 s with one handoff each. No request failed, and each other worker went from about 16 commits in 5 s to about 500, at 600 ms.
In some runs at 600 ms, and in all at about 1 s, the slow worker was voted out first, as it could be before.

## Test

In `crates/engine/src/scripts/placement.rs`, `a_worker_on_a_slow_link_gives_up_its_hot_keys` and `a_slow_worker_gets_its_key_back_only_once_it_is_fast_again` failed without the fix.
`a_store_that_is_slow_for_all_moves_no_key`, `a_key_that_slows_whoever_holds_it_moves_ever_less_often` and `a_slow_workers_keys_all_go_to_one_other` guard it.

## Cost

Two more kinds of message between workers. While a holder's commits are slow, it and two others make up to 14 more empty appends a second between them. While the keys moved, one wait reached 3.3 s, where 1.8 s was usual.
A worker with a round trip of under 200 ms keeps its keys.

## With much on its way

At first a commit behind more than 256 KiB was not timed at all, for fear of moving keys off a sound worker that is only busy. So a slow worker that always had that much on its way kept its hot keys.
Now such a commit's time is divided by how many times 256 KiB were on their way. It is slow only if the link carries less than 1.3 MB a second, which no sound one does.

`a_slow_worker_gives_up_its_hot_keys_though_it_has_much_on_its_way` was expected to fail. This part was not tried on real processes.
