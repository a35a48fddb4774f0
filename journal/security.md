# TLS, tokens and settings

[Securing a cluster](../docs/operations/security.md) says what was built. These are the choices behind it. Only the last sections are measurements.

## One switch

TLS, mutual TLS and tokens could each have had a flag. Most of the eight combinations are mistakes, such as tokens in the clear, or a guarded HTTP port beside an open peer port. So `--tls-dir` turns on all three. The price is that tokens cannot be used behind a proxy that speaks plain HTTP to the worker.

## The first token

- *Open until a token exists* has a window, and reopens if the last one is revoked.
- *A root token in each node's settings* is a second secret to hand out, and cannot be revoked.
- *Writing it straight to the store* needs a path for each kind of store.
- **A node's certificate is an administrator.** Its holder can write to the store anyway, so this grants nothing new. It also works while the store is down, when no token can be looked up.

## Where tokens live

The meta shard has one list of hashes, replaced whole over the revision that the change was made from. `Add` and `Revoke` requests would be smaller, but any request may arrive late, and a late `Add` would bring a revoked token back unless every revocation were kept for ever. PostgreSQL needed no change.

Nodes poll with the revision that they have. Carrying it in the roster's view would save two small reads a second for each node, but store nodes have no view, and open clusters would carry it for nothing. A token that a node does not know makes it ask at once, so a new one works everywhere immediately.

A node that cannot poll must choose between refusing everybody and honouring a revoked token. It goes on for 5 s, which outlasts an election, and then allows only monitoring.

## Ids are global

- *A namespace for each token* breaks exactly-once: a retry after a token is replaced would run again.
- *The workflow's name in each outcome* adds bytes to every commit of every cluster, and still says nothing of an id that has no outcome yet, which is the one that a cancel harms.
- **Looking up needs `read`, and cancelling needs `run` too.** A narrow token repeats its request instead, which shows that it knows the workflow and the arguments.

What is left: a narrow token can take an id that it can guess. Requests were first compared by xxh3, which [the review](#an-independent-review) broke.

## Who is a node

Peers check one fixed name rather than an address, since they may dial through proxies. A certificate from the same authority without that name is refused.

Revocation is a file of certificates, compared by public key. Comparing their bytes would be wrong, because anybody can negate half of an ECDSA signature and have a second valid certificate. A signed revocation list would need the authority's key at hand, and would add nothing, since it travels with `ca.pem`.

Checking only at the handshake would leave a revoked node connected for ever. Closing every connection on a change would make each renewal a blip. Instead each read and write loads one counter, and judges the peer again if that has moved.

## What got in the way

- With reqwest 0.13, turning on rustls without aws-lc makes every client in the workspace need a global provider. 0.12 has a feature for ring, so we went back to it.
- rustls marks its ring provider as deprecated, for having no post-quantum key exchange. Changing it is one function, and a larger C build.
- The worker's outbox never flushed, which a bare socket does not need. The store moved a socket between runtimes by dropping one handle for a duplicate, which would have dropped the TLS session too. Both were found by reading.
- A file's values were first meant to be clap's defaults, but a default does not satisfy a required flag. They are appended as flags instead, inside the process.
- `verify`'s proxies read a worker's name from its greeting, so its own clusters are not secured, and its partitions have not been run over TLS.

## What it costs

`bench steady --rate 5000 --seconds 10 --warm-up 3 --scale 0.003 --workers 4`, three runs of each, alternately. **The machine was overloaded by other work** (a load of about 95 on 32 cores), and at this rate fixed costs dominate. Microseconds of CPU a commit, in workers + store:

| | Run 1 | Run 2 | Run 3 | Median of the sums |
|---|---|---|---|---|
| Before any of this | 157 + 280 | 163 + 261 | 161 + 246 | 424 |
| Open | 174 + 287 | 160 + 249 | 162 + 261 | 423 |
| `--tls`, with a token | 165 + 265 | 176 + 297 | 157 + 284 | 441 |

The median with TLS is 4% higher, but runs of one kind differ by up to 13%, so this shows only that neither cost is large. A first try at 20,000 a second was more than the machine could then serve (143 before, and 167 open, with many resends), and was stopped. The burst of handshakes when hundreds of workers reconnect has not been measured.

## How it was checked

`verify --url` ran against three secured workers while the authority was replaced. Every promise was kept, and the longest wait was 0.28 s, about when the old authority was retired. A second run killed and restarted a worker and a store node, and kept them too.

Six bugs were put in at once, by hand, and each failed the test that is meant for it: no check of the node's name, no second look at an open connection, `original` shown to all, rights fixed when a batched connection opens, `read` enough for an unlisted route, and any `Host` accepted.

## An independent review

Somebody who wrote none of this followed the tutorial and the guides, and then read the sandbox and the API and attacked them on loopback. The tutorial worked as written. Each finding was shown to fail before it was fixed.

| Found | Fixed by |
|---|---|
| **Two requests with one fingerprint.** xxh3 multiplies two words of its input, each masked by a public constant, so swapping the factors makes a collision with no search. Under one id, the second request never ran, and was told that it had committed. | SHA-256, cut to the same 128 bits |
| **One value made every backup impossible to restore.** With `raw_value`, serde_json reserves the member name `$serde_json::private::RawValue`. Any workflow that stores a caller's object could write it. The backup was saved whole, and then `restore` and `import` refused it. | Checking JSON with our own visitor, and keeping users' values away from `Value` and `RawValue` |
| **Unread answers were bounded only for each connection.** 60 connections sent 264 KB in all and read nothing, and the worker grew from 38 MiB to 1,470. | A bound that all share. The same test reaches 410 MiB. |
| The store's files could be read by every user of the machine. | Mode 700 on `data` |
| The marker in `/dev/shm` was opened through links, whoever owned it. Another user could have vouched for an old disk. | Refusing a link, or another's file |
| `leaseflow keys` and `run` passed control characters to the terminal. | Spelling them out |

The fear about SHA-256 was its cost, since every request pays it. But one hash for each object replaced three for each member. For 130 bytes of arguments, the best of 300 rounds was 748 ns before and 709 ns after, on a busy machine that has SHA instructions. Without them it will be slower, and that was not measured. A keyed fast hash was not tried: its key would have to be kept secret, and travel with every backup.

What held:

- 29 calls and odd paths, each with no token, a wrong one, a revoked one and two narrow ones. Both peer ports, with no certificate and with another authority's.
- About 25 hostile workflows, which tried to hide an abort or a limit, re-enter the host from error hooks and getters, run for ever inside a built-in, and read an earlier call's memory through resized buffers.
- Two wrong guesses: that names could be made to collide in QuickJS's tables, which are seeded, and that an abort's code could add lines to `/metrics`, which escapes it.

Requests with a foreign `Origin` or `Host` were refused. The dashboard was only read, since its own tests already feed it markup. What is left is in [the guide's limits](../docs/operations/security.md#what-this-does-not-cover). Of those, the unfinished frames, the slow bodies and the crowding of keys come from reading, and were not measured.
