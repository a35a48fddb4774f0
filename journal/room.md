# Admitting by room

## The problem

[The window](metastable-overload.md) was what a worker had committed in the last 175 ms, plus its share of 2,048 jobs. On 300 workers that share is 7.
So once a settle took 175 ms for any reason, the window closed. With zones 80 ms apart, 36 nearly idle workers left 11% of their load unanswered.

It was also one bound for all work. A job that waited for a lost group had to be taken out of it, and each way of noticing that was a mechanism: stragglers that had been
overtaken, stranded jobs, stalled groups' claims, and debts of write-backs to an eighth of the groups. A job that had been taken out made room for another, which claimed its keys and waited too. So the backlog of an outage held keys, without bound.

## The rule

[A job starts only when every party that it needs has room](../crates/engine/src/admission/mod.rs). Until then it holds no key and sends nothing. Only an answer gives room back.

## How much room

The script `a_congested_network_is_kept_busy_and_is_given_no_backlog` offers twice what a link carries, and allows waits of 300 ms, as it did for the window. These are its longest waits, in simulated time.

| Room, and the rule for refusing | Longest wait |
|---|---|
| A fixed 256 keys for each group | Not built. It is 512 ms on that link. On 300 workers a group would be owed 76,800 keys, which is seconds of work. |
| Little's law on the newest answer, with CoDel on each group's queue | 450 ms |
| The same, with a call's time counted from when its first key began to wait | 410 ms |
| And jobs over 30 ms old refused while CoDel has a limit | 320 ms |
| What the group answered lately, fading only while it is busy, in place of Little's law | 390 ms, and 910 with no floor under CoDel's limit |
| Little's law, and refusing by age once the queue has grown for 300 ms | 370 ms |
| **And a group with no room is sent its waiting keys at once** | **Under 300 ms**, and 210 to 250 in a sample |

Averaging each estimate with the last, and targets of 175 and 190 ms, moved these by up to 100 ms either way. That was noise. The causes were two:

- One answer makes room for dozens of jobs, so a short queue empties and its *shortest* delay is zero. CoDel then lifts its limit. It stays for the worker's own thread, where jobs end one by one.
- Keys waited for company that could not come, since the group had no room.

The target is for one call, and is counted from the party's quickest answer in this tenure. That baseline never rises, so shared congestion cannot make it creep. The price is that a group which moves
over 200 ms further away is given too little room until the next tenure.

## What else was decided

- **The journal's room counts jobs from their start.** Counting only those that have run would let the whole queue start whenever there was room for one. Counting the starts of one tick as well let 10 start where 8 should.
- **This worker's room counts only jobs that have their keys**, so the window's widening and PostgreSQL's wider window are gone. A flow may have as many more ready as it has gathering.
- **A job waits for each party at most once, in their order.** Otherwise a job with 64 keys never finds room at every group together.
- **Another worker has room while it answers pings.** A count was not needed, since a full holder already tells its entry workers to back off.
- **A job that has gathered for 200 ms stops counting against its flow**, and its bytes move to the party that it waits for. This is what is left of excusing. It does not go back to the door, unless memory is short, since releasing its keys and claiming them again costs more than waiting.
- **Jobs are charged for what they will write**, going by their flow's last. Before any has run, a job is taken to write 32 KiB to each key beyond eight. At 64 KiB, sixteen jobs of 2 MiB no longer ran side by side.
- **A part that follows another has half of the journal's share.** Each executor may have two parts, and each took a whole share, which overfilled a link of 2 Mbit/s.

## On real processes

One run each on an idle 32-core machine, secured, with the books not read. The first version is `79e188de`.

| Run | The window | Room, first version |
|---|---|---|
| 36 workers in zones 80 ms apart, 48,000 a second | 160,872 of 384,021 unanswered | **None**, with p99 791 ms |
| `steady` at 200,000: p99, and CPU for a commit in workers | 23.9 ms, 39.2 µs | 26.8 ms, 40.4 µs, while the host withheld three times as much CPU |
| Five times 250,000, on 6 workers: goodput, and normal after | 73%, 4 s | **45%, never** |
| Five times 20,000, on 300 workers | 7%, never | 9%, never. That machine could not do 20,000 in the first place: p99 was over 250 ms before the overload. |

**The first version was worse on a full worker.** Jobs in a party's queue did not count against their flow, and a queue that had formed took every later job that needed its group. We take it that
the backlog gathered there, where no flow's limit saw it, so that every request was parsed before it was refused. Now a job counts until its party has stopped for 200 ms. And at most 1,024 jobs
start between two polls, as the window had ensured, so that a backlog does not hide in long turns.
Only the benchmark shows what these two gain. The script `a_full_worker_refuses_requests_before_they_are_parsed_though_they_queue_for_groups` passes without the first too.

The two changes were measured together, beside the window, on the same kind of machine:

| Run | The window | Room, as it is now |
|---|---|---|
| 36 workers in zones 80 ms apart | | None unanswered, with p99 713 ms |
| `steady` at 200,000: p99, and CPU for a commit in workers | 16.5 ms, 39.4 µs | 20.0 and 13.5 ms, 40.3 and 39.8 µs |
| Twice 250,000, on 6 workers: goodput, and normal after | | 99%, 3 s |
| Five times that | 58%, 4 s | 62% and 59%. Normal after 4 s in the second, and **not within the first** |
| Twice 6,000, on 300 workers | | 1 of 120,243 unanswered, so that is no overload |

**Five times the peak is not mended.** The generator shares the cores, and sent 0.6 to 2.3 s late at p99. Requests also queue twice as long as with the window: 147 ms on average, against 72.
[Bursts](bursts.md) were later found to explain much of that. With a zone of 300 workers frozen, the first version left 19,853 of 143,862 unanswered, before silent zones were expired in one step.

## Not built: a leader that holds claims

A leader in its grace period could hold a claim and answer it later, in place of the client's timer. But a node stops reading a connection that has 2,048 keys unanswered, and a gateway's link carries
all of a leader's groups. So one group's held claims would stop the others, against P70. It needs a bound for each group on those links first. The leader already announces the end of its grace period, and room now bounds what is retried.

## What it costs

- A retry whose id is decided needs no other key. But that is known only once it has started, so it waits at the door if one of its other keys is in a lost group whose room has run out.
- Where a round trip is over about 200 ms, a load that triples at once has some requests refused while the room grows. At 400 ms that was 417 of about 12,000 in a script, and at 160 ms none.
