# Names, authorities, buckets and alerts

An independent check beside other systems found these. Each has a test, but for the two that are marked.

| Found | Cause | Now | Also considered |
|---|---|---|---|
| A lookup of 2.5 s barred every new client | A greeting had 2 s for the lookup and all addresses, and one silence counted as a wrong address | Silence is tried again until the call's timeout, and a greeting's time doubles up to 16 s. Commands share a lookup that is under way. | Keeping the lookup in each SDK needs a resolver of its own in four languages. |
| A dead first address barred Python and Go | They dial in turn | They race addresses, 250 ms apart | That left Java, and an address that accepts and then hangs. [Racing greetings](every-address.md) has replaced it. |
| An intermediate alone in `ca.pem` barred TypeScript and Python | OpenSSL wants a self-signed root | They allow a partial chain. Node has that option from 20.18. | |
| A root expired with no warning | The metric covered only `node.pem` | It takes the latest expiry of the authorities that vouch for the node, if that is earlier | Matching by issuer's name would confuse two authorities in a rotation. |
| No page with every worker down | No rule read an absent series | `absent(leaseflow_ready == 1)` pages | |
| An old loss in the archive raised no alert (*no test*) | The metric was when the gap began | A count of finds | A time of finding in the gap itself would be a new stored field. |
| A bucket with Object Lock took no write | No checksum header | SHA-256 on each write | |
| A server with no `DeleteObjects` kept everything (*no test*) | | A failed bulk delete is repeated singly | Always singly is about 660 objects a second at 30 ms each, and 300 workers write 600. |
| An idle archive cost $224 a month | Four rounds of checks each listed every 2 s | Every 20 s at most in a bucket: 1.4 listings a second from 9.3, and $113 | The rest is six writes a second, which a standby's lag and lease rely on. |

**What it costs.** In a bucket whose base is under about five hours old, a missing object is found up to 18 s later.

**Not done.** Two workers write `pulse`, which passes a limit of one write a second for each name.

**Backlogs beyond 256 topics.** The directory of queues is one value, and never forgets. Evicting from it would need a step that knows every backlog, and would not find the topics that it has already left out. So once it is full, the worker that reports scans the indexes every 10 s, and follows the 128 longest and the oldest of the rest. With fewer topics nothing is scanned.

**A failure of `make test` had the first cause too.** The worker's tests run about a thousand threads in one process, and over a hundred at once waited for its address space.
A test that started ten workers in one task stalled for over 2 s, and its client gave up. Those tests now connect as commands do.
