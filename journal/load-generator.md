# The load generator and its checks

The generator shares a machine with the cluster that it measures. It has to send 200,000 rides a second or more for a few microseconds each, on time, and check every answer and 42 million accounts.

All figures here are single runs of 3 s after 1 s of warm-up, against a throwaway server on loopback that answers at once. The machine had 32 cores and was busy with builds (load average 26 to 28), so the tails say more about that than about the generator.

## Pacing

Tokio's timers tick in milliseconds, which is as long as a commit. Spinning would take a core for each sender. So each sender had a plain thread that slept until the next arrival, and released what was due at most every 200 µs. Requests went out about 0.2 ms late at the median, which is counted in their waits. That thread has since given way to a timerfd on the sender's own, which saves one wake-up in two. Side by side on an 8-core virtual machine at 15,000 a second, a request cost 16.3, 16.1 and 15.5 µs against 18.7, 18.4 and 17.6, and the p99 of lateness was 0.37 to 0.49 ms against 0.52 to 0.68.

Releasing only once a millisecond made the generator cheaper in both of two runs, and the cluster too in one. We left it, since arrivals would no longer be Poisson. The [worker makes such waves itself](worker-threads.md), for any client.

Each sender draws the whole Poisson stream and keeps what enters at its own workers. That needs no word between senders, so it will also split over machines, and it fills a few connections rather than all.

## How many senders

Our guess was one for every eight cores. But the cost is in wake-ups and system calls, not in requests:

| Rides a second | Workers | Senders | CPU µs a ride |
|---|---|---|---|
| 50,000 | 8 | 4 | 31.0 |
| 50,000 | 8 | 1 | 13.5 |
| 200,000 | 8 | 4 | 10.0 |
| 200,000 | 8 | 2 | 5.6 and 6.4 |
| 200,000 | 8 | 1 | 5.2 |
| 200,000 | 40 | 4 | 13.4 |
| 200,000 | 40 | 2 | 9.0 |
| 400,000 | 8 | 4 | 5.9 and 6.2 |
| 400,000 | 8 | 2 | 4.5 |

So the count now follows the rate: one sender for each 100,000 a second.

## A generator that fell over

The first loop chose fairly between new arrivals and answers. At 400,000 a second on two senders it fell behind and never caught up: 183,000 a second, at 50 µs each. We saw two causes in the code, and fixed both at once, so we do not know their shares. A turn took up to 256 arrivals but only one answer. And once tokio's budget for a task is spent, every ready answer is polled in vain.

Now answers come first, outside that budget. The same run holds 400,000, and one sender that is offered 600,000 carries 512,000 and is only late.

That loop still took one release a turn, beside any number of resends. On a starved machine (load average 130 to 175) with most requests being resent, new ones went out 5 s late. It now takes every queued release, and they went out 2.4 s late. Under that load 200,000 a second cost 4.6 µs each, but the one overwhelmed sender carried only 169,000. We could not tell the change's part in that from the machine's.

## At 250,000 a second, beside the cluster

Against the throwaway server, on a shared machine. CPU is the senders' threads', for each request.

| | Before | After |
|---|---|---|
| Batched, 250,000 a second on 3 senders | 6.8 and 7.3 µs | 4.9 to 6.2 µs |
| Plain HTTP, 50,000 a second | 82 µs, on 8 senders | 19 µs on 2, of which 12 in the kernel |

- **HTTP** went through reqwest, and 100,000 a second would have taken 8 cores. It is now one write and one read on a
  pooled socket. Under TLS that first fell over at 2,000 a second: slow handshakes made requests wait, and each that
  waited began another. So only four are made at a time.
- **The batched protocol** had no one large cost. A seventh was allocating and copying futures, so all but the usual path is boxed.
- **The throwaway server flattered the generator.** Beside a real cluster on a quiet machine, one sender at 90,000 a second
  was 75% busy, and late by 5.7 ms at p99. Raising its priority cut its time in the run queue from 1.06 to 0.22 µs a
  request, and its lateness to 2.4 ms, in one run each. So it has that priority, and there is one sender for each 60,000.

## Setting up

Importing costs the cluster about 15 µs of CPU a key, of which the generator has under one, so 42 million accounts take
half a minute however they are sent. `--images` avoids that: the loaded store is saved once, and its tables are hard-linked
into each new cluster. Reading the books is bound by the store's scan, at about 2.3 million keys a second, and was left alone.

An old ride is a receipt and an outcome: 200 bytes in each replica's tables, loaded at about 200,000 a second on a shared machine.

## Checking in little memory

Keeping each ride and each name would take gigabytes. Drawing the rides again for the check would tie it to the traffic's timing. Instead:

- A name or an id is a number scrambled under the run's salt, so it can be read back with no table.
- A ride leaves a four-byte digest of the receipt that its answer implies. A wrong receipt passes one time in four billion, and must then still balance.
- The export is read once, into one sum for each account.

Recording and auditing 42 million accounts and 30 million receipts took 8.7 s and 522 MiB at the peak, without parsing an export.

## Choices that Kestrel's job leaves open

- **A city's population is in proportion to its rides.** With equal cities, the busiest would have few riders who are always cached, and a fifth of all riders would take far more than four fifths of all rides. This is the harder reading.
- **Clients give up.** After 30 s at twice the sustainable rate, clients that retried for ever would need another minute to work off their own backlog, whatever the cluster did. In `overload` they stop after 2 s, and those requests count as infinitely late.
- **A copy is no hedge.** Taking the quicker of two copies would flatter the tail.
