# One append commits; sealing fences

## The problem

A workflow touches up to 64 keys, and must commit on a majority while any worker may be
paused for any time. Between machines the wait is set by round trips in series (1.4 ms each
on our test machines). One fee account takes 14% of all rides, so at 400,000 a second it
has 18 µs for each: nothing may hold a key across a disk write, which takes 600 µs or more.

## Options

These were ruled out by that arithmetic, and not built.

| Option | Why not |
|---|---|
| Write each key to its own shard, with a fencing token | Keys span shards, so it is a two-phase commit: two quorum writes, with the keys in doubt between them. Tokens also do nothing for reads from cache. |
| Global batches under one driver, as in RTSFaaS | Its batches are 500 ms, and one slow worker stalls all. It has no fencing. |
| Log the inputs and replay them, as in Calvin | Recovery must run user code, with the same deployment and the same results, for ever. Key sets must be known first. |
| Leases that are safe by the clock | A pause between checking the clock and writing defeats them. That is promise 3. |

Chosen: gather all the leases on one worker, and commit by one append to its journal. The
fence is one bit in that journal, whatever the number of keys. The price is that a read
from cache also waits for an append, and that a missing key costs a round trip or two first.

## What changed while building it

**Retirement is per record shard.** The plan was for a claim to succeed when the meta group
says that the holder is retired. But a record shard cannot ask the meta group without
spanning shards, and sending the roster with every claim grows with the cluster. So recovery
tells each record shard itself, right behind that shard's share of the tail. One shard that
is down then keeps only its own keys stuck.

**Claims carry leads.** A record lags its journal by a write-back. In the plan, whoever found
a stale holder in a record had to poll until the write-back landed, and a lost grant waited
for it too. That would have put the write-back interval on the path of every duplicate
request. But any durable fact may be written back by anyone. So a former holder answers
with the fact, and the asker passes it along with its claim. Write-back is now on nobody's
path, and can be as lazy as coalescing likes.

A side effect is that rules 7 and 9 became a second line of defence: a worker's claim always
carries its own handoff, so the reply cannot name the old token. We kept them, and their
scripts take the leads away to show that they hold alone.

**A tempting shortcut that is wrong.** When the fact in such an answer names the asker, it
looks like the lost grant, and could be adopted at once. But the asker may have had that
grant, written the key, and forgotten it since. It must go through the store. The model
shows the trace.

**Waiting asks travel with the grant.** Otherwise the losers of a contested key chase it from
holder to holder, and the oldest can be late every time. This also gave loans for free: a
loan is a handoff whose grant carries the lender's own ask.

**Gathering goes in rounds.** The first idea was that a workflow asks again at once for any
key that it loses. A workflow that is stuck on a paused worker's key would then keep pulling
its other keys, hot ones included, away from those who can use them. Now it asks again only
when everything that it last asked for has come.

**No barrier between batches.** With one, a workflow that loops until its CPU limit would
stall its whole worker. Instead an executor has its keys until it is done, and the next
batch is formed around them.
