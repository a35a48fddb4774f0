# Revoking a token, at no cost to a commit

## The problem

To keep [a suspended node from trusting a revoked token](bugs/new-suspended-node-trusts-a-revoked-token.md), each call with a token waited for the meta group as it came in,
and again at its executor, holding its keys. Nobody measured that at a high rate. Offered 100,000 settles a second, a secured cluster committed 48,000 to 53,000,
where it had held them all at a p99 of 10 ms. And the guard had a hole: if the store was silent for half a second, calls went by the old copy.

The mistake was to make the caller prove freshness. A commit already proves that its tenure is not sealed. It is the revocation, which is rare, that should wait.

## The design

A revocation returns once every tenure has enforced the new list or is sealed, as a deploy does. That is rule 17 of [the architecture](../docs/internals/engine.md#revoking-a-token).

| Question | Options | Chosen, and why |
|---|---|---|
| How does a tenure report? | A field in each renewal and member. Or holding back the revision of the view that it acknowledges. | The second. No stored type changes, and the id window already waits that way. A held-back worker is sent the same changes a few more times. |
| When has it enforced a list? | The barrier of deploys: all parts that were out are in the journal, and a marker after them is durable. Or when none of its jobs has a token that is not on the list. | The second. The barrier needs an append, so a revocation would fail whenever a journal group is down, with no call of the token anywhere near. The jobs are looked over every 40 ms already. A job that ran and then timed out is gone but may yet commit, so those are remembered until they do. |
| Do views carry the list? | Yes, at up to 32 KiB. Or only its revision. | The revision. The worker fetches the list at once, and goes by the old one meanwhile, so a change turns no good token away. |
| What of an open worker, which has no list? | A setting. Or treating it as one whose list is out of date. | The second: both refuse every token, so both may acknowledge any list, as long as they take no older one later. |
| And an expired tenure? | Wait until it is retired, as a deploy does. Or seal it. | Seal it. Retiring needs every record group. |
| Is the 5 s limit on a copy still needed? | | Yes. The meta group may fail after it has taken a revocation and before a worker has heard. The command then fails, and the limit is all that is left. |

`ReplaceTokens` now makes a new view. An entry of an earlier cluster version does not, since it must apply as it did.

## Calls that make no append

No sealing stops these, so they ask the store, and no longer go on if it is silent.

- A listing or a lookup asks after it has read.
- An export asks after each page, and pages that are ready together share the question. Before, one that had begun ran to its end.
- A change of the tokens replaces the very list in which it found its own token, so one that arrives late changes nothing.
- A deploy, a change of the id window, or the finalizing of an upgrade, names its token, and the meta shard refuses it if that is off the list. A check by the worker alone leaves a gap between the check and the change.
- Monitoring still goes on when the store is silent. But it is then shown no key's name, whatever its scopes.

## What it costs

On 32 cores that other work kept busy, at 1,000 settles a second, the median with a token was 5.0 to 5.7 ms, and with a certificate 5.7 to 7.2, in three alternate runs.
In a profile of a secured cluster at 15,000 a second, TLS and the checks of credentials were about 2% of the samples, not counting the kernel.
rustls reads 4 KiB for each system call. A buffer under it may pay at high rates, and has not been tried.

## What checking it found

- A batch of an import that waits for its confirmation has its keys, and a timeout that its sender chose. It would have held the revocation up, so it is dropped.
- `verify --tls` found that a worker which could not check a token said `refused` to a lookup of an id. That promises no effects, so it now says `unknown`.
- `verify`'s proxies told workers apart by their hellos, which TLS hides. They now find the process that owns the socket.

A second check kept ten kinds of call going at three workers, on both stores, and stopped one or two of them with SIGSTOP through a revocation. No key changed after it had returned, in about 2 s,
nor after the repeat of one that had timed out. Tokens that `cab0d3a5` stored worked, and could be revoked. It found two holes:

- A node that woke with a question out took its own suspension for the store's silence, and so let the token monitor, in 11 tries of 20. The half second is now counted in steps, of which a suspension takes one.
- `upgrade finalize` was checked by its worker alone, so one that was suspended in the middle could shut the previous release out afterwards.

## What went

The executors' wait, the token parts of `Part`, the early answer for a job whose executor was waiting, and the batched connection's queue of unchecked calls.

## Against an open cluster

`bench steady --scale 0.25 --rate 100000`, 20 s, three alternate runs on a quiet 32-core machine, at `ef6bdbaf` with `--tls` and one commit before without. All was answered, and the books balanced.

| | p50 ms | p99 ms | µs a settle |
|---|---|---|---|
| Open | 7.9, 5.6, 5.1 | 19.7, 10.9, 9.6 | 169, 175, 176 |
| TLS and tokens | 6.2, 5.8, 5.7 | 11.9, 10.8, 10.6 | 184, 184, 184 |

The host took cores from the first open run. The medians are 3% apart in p50 and 5% in CPU, and the best runs 11% in p50. Most of the CPU is the store's, which checks no token, so it is TLS.

Against `cab0d3a5`, both with `--tls`, for 30 s: that committed 52,000 to 58,000 of the 100,000 a second, and left over a million unanswered in each of three runs. `4c7e5f34` answered all, at a p50 of 5.8 to 6.3 ms.
