# Scripts and simulations ran with settings that do not ship

**Found by** an independent review of the tests.

**How it showed.** Workers release idle keys early, but 344 of the engine's 349 scripts turned that off. With it on, three failed and two hung.

**Cause.** When a new behaviour disturbed some scripts, it was turned off for all of them.

## Fix

Each harness starts from what ships, and a script that differs says why.

| Setting | Was | Is |
|---|---|---|
| Early releases, in the engine's scripts | Off | On. Five scripts need a handoff, and five more run both ways. |
| Keys in a write-back | 128 in scripts and the simulator, and 512 in workers | 512 in all |
| The window, for a burst of 1,000 | Fixed | Also widening. The whole burst is then served in time, which was why that script had been pinned. |
| Kills of a simulated import's client | At most one | Any number |
| Healing, in the store's simulation | Off | On, but for handovers with single replicas, and one script of far nodes |

Passing was not enough. About sixty scripts made an early release once they could, and some about handoffs passed with none left to test. So those were listed, and the ones about handoffs kept theirs.

One exception is left. The engine's scripts write back after 50 ms, and workers after 500. With 500, sixteen more fail, and others would pass without the written-back state that they mean to start from. The simulator has 500.

## What that found

- A worker claimed for ever, with no pause, if the store's answer was older than a release that it knew of. No real store is known to answer so for long. It now waits 20 ms, and a script that never settles fails.
- The followers of a leader that is too far away to commit count as ready for a second after each of its messages. The script had looked between two. The leader is never ready, so the store as a whole is not, and a new script shows that. The followers are as they were.

**Cost.** 20 ms, if the reply to a claim is overtaken by news of an early release.

**Tests.** `a_store_that_ignores_a_release_is_not_asked_again_without_a_pause`, `a_window_that_widens_serves_that_burst_in_time` and `that_leader_is_not_ready_at_any_moment`.

**An independent reading** found three places that now cover less. No script of hints ends in a grant, other scripts have lost their incidental handoffs, and larger write-backs are split less often. They have yet to be made up for.
