# Tokens that end, sign-on and the audit log

A trial as a payments team failed its security review. Tokens never expired, and an SDK took its token once. To see one wallet, support needed `read`, which exported all 4.2 million rows. That export left no line in any log.

The rule that we kept: **every credential becomes a token on the one list.** So the checks on a payment's path, and revocation with its proof (rule 17), did not change.

## A token's end

| Option | Why not, or why |
|---|---|
| Each node goes by its own clock, and nothing else | A slow worker serves the token for as long as it is slow, calls that wait in the engine are never dropped, and the list only grows. |
| The meta shard drops tokens by its clock | That is a new rule of a replicated machine, in two stores. One fast leader would end every token for good. |
| The engine compares each waiting request with the time | It puts an end in every forwarded request, and a comparison on a payment's path. |
| **Each node's own clock at the door, and then a revocation** | Chosen. Any worker takes a token off the list once its own clock and the store's have both passed the end. A token with no end costs one test of an `Option`. |

An independent check found the gap between those two: for up to a second after its end, a waiting watch was still given new results. The list that the engine goes by now names the tokens that have ended. It is made again at each end, so a request still carries no time.

A token that has left the list cannot be told from a wrong one, yet "it expired at TIME" is the most useful thing to say. Keeping ended tokens for a day would have let them crowd the list. So the secret states its end. That is believed only to refuse it.

The previous release refuses a token with a field that it does not know. That is what we want: it can never take a token that ends for one that does not.

## Prefixes

The guard checks a key in a path. For a listing, an export or the feed it asks only for some right to read, and the handler checks the prefix that it has parsed. Two parsers of one query could disagree.
Everything that asked for `read` before still asks for all of it, so the overview, failures, dry runs and `id_reused` needed no change. A listing's `start`, its `next`, and a collection's leaves were the likely leaks. The test tries each, and found none.

## A token file

A batched connection keeps the token that opened it. We considered a frame that changes the token, and draining the old connection beside a new one. Both are new states in five clients.
Instead a client closes the connection, and its calls are retried under their ids, as after any lost connection. That costs one retry for each call in flight, once for each change.

A client does not renew at half of a token's life. The same JWT gives the same end, so that would exchange it ever faster for nothing. It exchanges when the file changes, every six hours, and when it is refused.

## The audit log

The first design read the log from the change feed, so that acknowledging an event could not hide it. But the feed has no events, needs the archive, and a day of it is every payment of that day.

| Where to keep the copy that cannot be acknowledged | Why not, or why |
|---|---|
| Users' keys under a reserved prefix | They would show in exports and listings, and every write would need a check of that prefix. |
| Ids | The id window would forget them. |
| A new kind of key | Backups, restores, the archive and standbys would each need to learn it. |
| **A second queue, which no call can receive from** | Chosen. All of those already carry queues. The engine gained one step. |

**It is off until `audit start`.** On by default, making the first token would write to a new cluster, which `restore` and `standby follow` would then refuse as not empty. Every backup and deploy would also need a commit first. A secured worker logs its administrative calls either way.

Calls that take rights away wait only a second for their event. Otherwise whoever could stop commits could keep a stolen token alive.

The feed does not name a run's caller. So `--audit-reads` records a token's runs too, which also spares asking whether a name is a query.

Left open: nothing trims the log, and reading it scans every queue.

## Sign-on

- **A JWT is exchanged, and is never a bearer token.** Taking it directly would have spared the SDKs their exchange. But the same bytes would work again after a revocation, which the keyring takes for a store that has gone back.
- **`jsonwebtoken` parses and validates, and `ring` verifies.** That crate's own providers are aws-lc, which `deny.toml` bans, and RustCrypto, a second set of primitives. Its hook for a provider took 40 lines. The discovery document is five fields, so we read it ourselves.
- **The worker carries the device flow**, for `login` and the dashboard alike. A redirect flow would need each worker's URL registered at the issuer, and a page that talks to another host.
- **A rule needs a claim.** Issuers for CI give any customer a JWT with any audience, so a rule with only an audience would let in the world.
- Exchanged tokens are on the list, which is replaced whole. That is why there are at most 2,048. A fleet that needs more wants a list that changes by entries.

## What the tests found

- The SDKs first let an exchange be made only once a second. A token that was revoked within that second then failed its calls, though the file had a good JWT. Now only a JWT that was refused waits.
- A monitoring call asks the store before it is let in. If the list dropped its expired token meanwhile, the refusal did not say when it had expired. The stated end is now checked first.
- A caller with a certificate has no token to confirm, so nothing refreshed its worker's copy of the switch. Such a call now reads the switch from the store.
- A plain `verify --tls` begins at the previous version, where all this is refused, and one such run audited no read. `faults:credentials` has no upgrade. A run of 60 s with its faults checked 1,150 audited reads.

## Figures

All are from a 32-core machine with a load average of 75 to 170, so they show only sizes. None is from an idle one.

| What | Median |
|---|---|
| An exchange, with 100 and with 1,000 tokens on the list | 44 ms and 41 ms. Most is the pause between two looks at the list that strangers can cause. |
| A forged or an oversized JWT | 53 ms, for the same reason |
| A get over HTTP: with `read`, with a prefix and an end, and with `--audit-reads` | 2.9 ms, 2.3 ms and 4.4 ms |
| `leaseflow audit`, with 2,000 and with 20,000 events | 0.10 s and 0.31 s |

With nothing of this in use, we ran `bench steady --tls --rate 8000` three times each, in turn. Workers took 93, 98 and 89 µs of CPU a settle before, and 131, 112 and 81 after.
The store nodes, whose path did not change, moved with them: 148, 145 and 139, and then 181, 159 and 128. So the noise hides any cost, and this is still to be measured on an idle machine.
What a settle gained is two tests of a flag, and a credential that is 16 bytes larger.
