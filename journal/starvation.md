# When the machine is short of CPU

A starved machine is a fault like any other. Waits may be long, but nothing may be wrong, and the
cluster must recover by itself. Two alarms came from a 32-core machine at load averages of 150 and 240.

## Lost writes that were not lost

Three runs of `leaseflow verify` reported `LostWrite`, and two `DirtyRead`. A script that shares no code
with the checker read their histories. Every glimpse of a list agreed with every other, none was shorter
than one that had been answered before it was asked for, the final reads had every element, no id changed
its outcome, and the books balanced.

The checker was wrong. The clients had given up, so some outcomes were first heard in the lookups at the
end, and it took what those old jobs had read for the final read. Now only a job that was sent at the
end is one. The three histories still fail, with `NoFinalAnswer` alone.

A run whose last lookups go unanswered can still show `WrongBooks` beside `NoFinalAnswer`, since
a transfer that nobody heard of is in no ledger.

## A store that never started

With TLS, three store nodes and four workers did not start on one *idle* core in 120 s. There were three causes.

1. **The keys were P-384**, which is rcgen's default, and for which ring has no fast code. That was
   over 60% of a profile. They are now P-256. Certificates that were made before still work, at the old cost.
2. **A dial had one second.** Every replica asks its peers for reports at once, so the handshakes shared
   the core, ran out of time together, and all began again. Now a wait for a store node is at least four
   times as long as the last dial to it took, up to 16 s. After a timeout, one scout finds out how long that is.
3. **Elections cut each other short**, once a dial took longer than Raft's random timeout. The simulation
   showed it as soon as the second was fixed: term 9 and no leader, with dials of 1.5 s. Now a voter is asked
   for a pre-vote only as often as an election can end, and each candidate has a period of its own.

Two simpler cures for the second were ruled out on paper. A long timeout, or one that doubles at each failure,
cannot tell a slow node from a paused one, and the gate and `leaseflow status` wait for every node.

These are times for `leaseflow cluster up` on one core of an 8-core virtual machine, beside busy loops that each
had a node's share.

| Busy loops | TLS | Before | After |
|--:|---|---|---|
| 0 | yes | not in 120 s, twice | 2, 2, 2 s |
| 10 | yes | not in 120 s | 25, 18 s |
| 20 | yes | not tried | not in 100 s |
| 30 | yes | not tried | not in 120 s |
| 30 | no | 13 s | 12 s |

**So the cliff has moved, and is not gone.** With a 37th of a core, a node cannot keep up with the handshakes that
its peers abandon, and the scout's waits behind them until TLS gives up on it, after 5 s. In four runs with 20 to 40
busy loops, the cluster was ready 3 to 7 s after they ended. The next step would be to dial less often while a scout is out.
Connections between workers still have a fixed 2 s.

## Faults while starved

`leaseflow verify` ran 51 times on one or two cores, most of them beside 8 to 200 busy loops that came and went. The
faults were mostly at store leaders, with moves of slots and of replicas. Of those runs, 42 were before these changes
and 9 after. 49 kept every promise. The other two were spoiled by the script around them, which sent SIGTERM
to process ids that had been reused: one was ended, and one lost two nodes and failed with `NoFinalAnswer`.

On two cores, one end-to-end test hung for ever: it asked for two turns at the cores, and there was one.

## What a failover costs

Old and new each ran six times at 1,000 jobs a second, on four cores with no busy loops. The longest wait after a
leader was killed, paused or isolated was 0.54 to 0.73 s before and 0.51 to 0.65 s after, in 12 faults each.

A leader that is cut off from its followers alone still misses the goal of a second. In 39 such cuts each, the
longest wait was 0.61 to 1.14 s before, with 5 over a second, and 0.61 to 1.31 s after, with 7 over. Whether that
difference is real was not settled. The workers' logs show tenures ending about half a second into such a cut, which is
what a wrong [forecast](new-keys.md) does, so a recovery follows the election. A guess, not tested, is that
each idle lane which the recovery uses then spends its own 250 ms on the old leader.

## A slow awakening

The independent check saw five replicas take 8 to 9 s to serve after the only good copy woke from a pause, where three took one. We suspected
the start-up rule, and the same faults on one machine took only 1.2 to 2.6 s. But those five had TLS, and small machines. With the waking node on
one core it took 8.5 s, and 8.45 s of CPU. It had 2,100 abandoned dials to accept, and every starting replica was asking it for reports.

Two thirds of a profile was P-384 again, though no certificate had it. It was the key exchange. Putting X25519 first changed nothing, since
rustls's server ranks the groups itself. So P-384 is no longer offered. The certificates were P-256 already, so nothing is weaker for it.

| After a pause of 14 s, on one core | Commits resume after |
|---|---|
| Before | 6.9, 8.5, 10.2, 11.0 and 16.0 s, on a busy machine |
| **After** | 2.6 and 1.4 s |

The rest is still handshakes. A connection for each report is the next thing to remove.
