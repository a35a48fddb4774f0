# A proxy that retried a 503 paid twice

**Found** by an independent check with nginx, set to retry a 503 as service meshes do.

**How it showed.** A payment with no id waited for a slow store while its worker was stopped. It got 503 `unknown`, and committed. The proxy sent it to another worker, so one call paid 200 cents for 100, and said `committed`.

**Cause.** `unknown` shared 503 and 429 with refusals, and others take those for "not done". A deploy had the same fault: its second copy was `refused`, since the first had replaced the deployment, so a deploy that had taken effect was reported as not made.

| Option | Verdict |
|---|---|
| Make every `unknown` a 500 | A request with an id would lose the proxy's failover, and an overloaded client its 429. |
| Choose the status in each handler | An `unknown` is also made outside them: when a worker starts afresh, or has no room for an answer. |
| Refuse a run with no id | Every `curl` would need one, and a query needs none. |
| **500, unless the call is on a list of those that are safe to repeat** | Chosen. A new route is safe until somebody lists it. |

**Fix.** `Failure::Unknown` is a 500. The general server and the fast path each pass their answers through `invite_retry`, last of all.

**Test.** `an_unknown_outcome_invites_a_retry_only_if_that_is_safe`.

**Cost.** One look at the path of a request that the fast path does not take. A proxy that retries a broken connection can still repeat a run with no id, which no worker can see. The API's page says so.
