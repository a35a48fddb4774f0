# Half of a transaction, under the layers

## The problem

A store that goes back may keep some writes of a transaction and lose the rest. For plain keys that is the stated loss. But counters, collections and queues each keep invariants across several keys, and trusted them. So one restored shard made *later* commits wrong.

## Options

| Option | Why not, or why |
|---|---|
| Check and mend every layer during the succession, as `fsck` does | It would keep the layers simple. But PostgreSQL cannot tell a restore from a failover, so each failover would wait for a scan of every page. |
| The same in the background | Commits are wrong until it gets to their keys. It suits only what is merely late, so the queues use it. |
| Have each worker remember which escrows it has seen listed | Four paths give a worker an escrow, and a listed one may still be from an earlier split. |
| Store bounds in each page | It changes the format that backups have, and does nothing for existing pages. |
| **Salt the names of new keys with the incarnation** | Chosen. No tenure spans a succession, so the salt never changes under a run. What is left over can never be mistaken for something new. |

## Collections need more than a salt

Clipping a page to both bounds puts ranges in order. Three more things could still change entries that no run had named.

- An emptied leaf's neighbour takes over its keys, and would show what had been clipped. So the neighbour's edge is read first, and made to fit.
- Two parents can name one page, for disjoint keys. So a page that does not fit is copied and not changed, and so are those above it. The old copies are never freed, which wastes space in proportion to the loss.
- An inner page that is split changes its edges. So both edges are made to fit, and all the pieces get new ids.

The test gives each page any version that it ever had, which is harsher than a store with a few groups.

## Timers

A placeholder does not lead to its message, and the ids are too many to scan. So a repeat under another salt posts a second message, at the first one's time. With an id window, two messages could run one id twice, if it were forgotten between them. The first try gave spares a kind of their own, which ran only on a placeholder. The test then found the mirror case: the placeholder is lost, the timer is set again as new, and the first message turns up after the window. So now every timer counts as first sent at its own time, and a placeholder admits it however old that is. That needs no new kind.

## What is left

- An outbox that went back is sorted again. An event of it that is acknowledged in the moments before that comes once more.
- A timer whose placeholder is lost, and which is overdue by more than the id window, looks just like one that has run and been forgotten. It is dropped with a warning, since at most once comes first.
- If a placeholder is lost and its timer is set again for later, the first message still runs it at the first time.

## What an independent check of this found

Both were in what `09bb36ff` had stored. Its placeholders do not say when they were posted, so a lost timer of its could not be set again: the sweeper now completes those that have a message, and any other is known to be lost. And an inner page that it had put out of order stayed so: such children are now passed over as the page is read, at one comparison for each.
