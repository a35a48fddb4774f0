# One budget type for what clients make a worker hold

## The problem

Each interface counted some of its own buffers. An independent stress test found the rest: unfinished frames (1 GiB for 1,000 connections), unread HTTP answers (1.5 GiB for 1,500), and the feed's cuts (7 GiB for 16 readers). What was counted could be hogged: 900 stalled uploads got every payment turned away.

## Options

| Option | Why not |
|---|---|
| Give arriving bytes half of the budget, and time them out | Payments pass, but 128 stalled uploads shut out every deploy and import, again every 30 s. A deadline for a whole body also fails a slow link. |
| A share for each token or address | Behind a proxy, or on an open cluster, all clients look alike. And one honest client should have all of an idle worker. |
| Stop reading until there is room | Half-arrived requests wait for each other for good. |
| Always evict the oldest holder | An honest burst then has its connections closed, where it could be told `overloaded`. |
| **Recall what has stalled, only when another needs the room** | Chosen |

## The design

[`Budget`](../crates/worker/src/clients/budget.rs) counts requests, answers, the feed's lines and connections. What only the client can end is a *loan*. An asker that finds no room recalls stalled loans, or those of another client that has over half, and is refused if that is not enough. Each asker names its ceiling: small requests may use all, large things seven eighths, and watches' answers half of that.

A small call takes one atomic addition and no lock. A search goes through every loan, so it frees a thirty-second more than is needed, and one that fails is not repeated for 10 ms.

On a busy machine, with lightly optimized builds of both, a batched query took 7.9 and 8.0 µs of a worker's CPU before, and 7.4 and 7.5 after. An HTTP call off the fast path took 8.0 and 9.0, and then 10.0 and 10.5. A secured benchmark there was too noisy to tell anything.

Streams are not loans of the answers' budget. A slow reader drains the kernel's buffer in bursts that are seconds apart, so it would look stalled, and an export would be lost to another client's flood. Their permits bound them, and losing the permit closes the connection.

## What is left

- A client that keeps all its loans moving, from the same address and with no token, is real load that cannot be told from others'. Their large requests are then turned away with its own. Small ones pass.
- Each connection's own small buffers are bounded by the number of connections, and are not charged.
