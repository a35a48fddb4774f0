# Early releases: a handoff that waits for one commit

A job that needs another worker's key waited for that worker's commit, and then for its own. Across zones the first is about 4.5 ms. Most such keys are cold ones that were kept, and are idle.

## Options

None of the first four was built.

| Design | Verdict |
|---|---|
| The grant leaves at once, and the taker's entry is void if the giver's is lost | Every later entry of the taker rests on that one. A paused giver would stall it for 2 s, and then end its tenure. |
| The taker's entry commits the handoff, and recovery asks all who may have taken a key | Every failover would wait for every other worker. |
| The record's leader moves the key to the taker, from memory | The token must be the one in the giver's journal, which is usually below the low-water mark. |
| The leader names the asker as heir at its first claim | It saves one more round trip. But a new leader must learn of heirs, which ties the engine to the store's client. |
| **The giver lets go, and tells the asker at once** | Chosen. A claim already brings the newest record that its worker knows, so neither store changes, and nor does recovery. |

It puts a claim, about 1.5 ms across zones, in place of a commit. On PostgreSQL a claim is a commit, so it gains nothing there. A script shows the taker answering while none of the giver's appends gets through.

## Against its absence

It wins across zones, so it stays. These are [runs in which it was on and off by turns](one-beat.md#how-it-was-measured), with the median second's p99 in ms.

| Load | With it | Without |
|---|---|---|
| Twelve thin workers, in zones 1 ms apart | 13.6 | 15.7 |
| Six at 100,000 a second, the same, in two runs | 11.0, 11.3 | 11.1, 13.7 |
| 36 thin workers on a beat, with no delay between zones | 23.6 | 21.9 |
| 48, which nearly filled the machine, in two runs | 33.3, 31.4 | 31.5, 27.9 |

With no delay a commit is about as quick as a claim through a gateway, and it loses a little. A crowd in distant zones was not measured.

## Why it is safe, and two ways in which it was not

If the giver's entry is lost, the giver is retired, which frees the key with the same value. But the release may reach the store at any time after that, so it must lose to the next holder.

- **Our first thought was an ordinary release, under the next token.** The claim after a retirement gets that very stamp. The leader then takes the key for free, and grants it twice. So an early release keeps the token, and raises the version.
- **A token that is only a soft grant's can be given again**, once its taker is retired. The release would then outrank the new holder, and tie with its first write. So the token must be in a journal.

The model finds each within 18 steps, when its rule is left out. The second means that a key which was claimed and only read, or not used at all, still goes by a handoff. Those are the keys that two copies of a request fight over, and those that a forwarded job leaves behind.

A base of the archive may see the raised version. So a tenure's clock now passes each version that it sees by one more.

## What else changed

- Anybody may claim the key before the asker. So only a key that has been idle for 50 ms, and that nobody else wants, goes this way.
- The simulator's ledger required every record in a claim to be durable. It now also takes the early release of a token's last durable state, and nothing else.
- The scripts' keys are nearly all idle, so those about a handoff's races would have made no handoff. Those run [both ways](bugs/r2-62-scripts-ran-with-other-settings.md), and the others with it on.

## An independent check

One fault was found: `GET /v1/leases/{key}` took a journaled record only under a higher token. So it named the giver until the release was written back, or the key claimed. It now shows no holder.

Nothing else broke:

| Tried | Early releases |
|---|---|
| 2,000 fresh seeds of the simulator, half with the archive | 20,073, with 4,147 claims ahead of their releases |
| Transfers among 3,000 cold keys, some deleted and some with deadlines. Givers were cut off from the store, and then healed, frozen or killed, some with a store node or another worker, while the record groups were doubled. Each key's history, 16 exports and 6 restores from the archive were checked. | 2,512, and 41 while the giver could not append |
| The same with no archive, after a roll from `b160eb71` under load | None until it was finalized, and then 1,413 |
| `verify`, with the archive, and on PostgreSQL with a promotion | Over 1,000 in each |

With `releases_early` on, five of the other scripts did not pass at first. Two hold the asker's claims, one needs a slow handoff, and two have the store ignore what a claim brings, which no real one does.
