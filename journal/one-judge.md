# One judge for the simulator and `verify`

## The problem

Each had its own checker: two searches for cycles, two sets of rules for ids, two for which writes may be seen, and two for events.
They had drifted. The simulator held cancels and lookups to the mark of a replay, and `verify` did not. Each new feature would have needed its rules twice.

## The options

- **One format of history, and one checker.** Not built. `verify` reads gigabytes in one pass, and knows only what a client can. The simulator
  also knows every run of a workflow, and when it ran. In `verify`'s format it would lose that, and with it the exact checks below.
  In the simulator's, `verify` would not fit in memory, and saved histories could not be read.
- **One crate of rules, to which each tool reads its own history.** Chosen: [`tools/judge`](../tools/judge/src/lib.rs). It knows no workload and none of the product's types.

[`outside-check`](../tools/outside-check/README.md) shares nothing with it, so that one mistake cannot blind every judge.

## What is shared

The serial order, the rules for ids, which writes may be seen, the delivery of events, and the sum of an audit. Where the two differed, the stricter rule won.
So `verify` now objects if a cancel or a lookup is wrongly marked as the original, or if two events share an id.

## What stays apart, and why

| What | In `verify` | In the simulator |
|---|---|---|
| Counters | Bounded from both sides by real time, since a client cannot know when a job ran | Replayed exactly, in the order that runs ran. That says more, and covers counters that are overwritten, which bounds cannot. |
| The order of a key's writes | Rebuilt from glimpses of a list, which may disagree | Known from the runs, deletes and imports included |
| A lookup that finds no outcome | Compared with when the outcome was first heard | Given a place in the serial order |
| A refused lookup | An anomaly | Allowed, as it always was |
| Timers | Judged by the event that each emits | Judged by the store's values, with cancels and dead letters |
| Backups | None are taken | Judged by the order that runs ran |

Rules that need only what a client sees are in the judge even if one tool alone feeds them: lists, the bounds of counters, final balances and the bulk load.

## Figures

- Every hand-made history of both suites gives what it gave before, with no edit.
- A real history of 15,045 lines was spoiled in 500 ways, two calls at a time. The old `verify --check` objected to 453. The new one named every anomaly that the old one did, and more in 60.
- 400 seeds gave the same counts before and after. They took 63 to 70 s of CPU before, and 60 to 69 s after, in three runs side by side on a busy machine.

## What we got wrong

We expected to save about a thousand lines, and added 300. Only some 150 were true repeats. The rest of each checker works out, from its own kind of history,
who saw whom. A crate's documented interface, and the code that feeds it, take more than the repeats did. The gain is that each rule has one home.
