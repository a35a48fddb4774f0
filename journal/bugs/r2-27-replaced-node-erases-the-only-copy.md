# A replaced node erased the only copy of a write, when its comparison missed the fork

## How it showed

It was left over from [an earlier bug](new-replaced-node-is-erased-uncompared.md#what-is-left), and an independent review of the known issues found that it had no test.
In the simulation, a node with [a fork that no note showed](r2-27-snapshot-overwrites-the-only-copy.md) was replaced while it was down. It erased every replica when it was back. Healing replaces nodes with no operator.

## Cause

A replica was erased unless something contradicted it.

## Fix

It is [erased only on proof](../../crates/store/src/rollback/forks/departure.rs) that the group has its last commit. [Backlogs](../proving-a-history.md) give that, or show the fork, after any number of elections.
Where there are none, the proof may be that entry in a member's log or in the note of absence, or the replica's own log showing it leaving. With no proof it is kept, its status and its log say so, and healing gives its node nothing.

## Test

`a_replaced_node_keeps_a_write_that_no_note_of_its_absence_shows`, and at cluster version 22 `a_replaced_node_erases_nothing_that_cannot_be_compared`. Both found the logs erased without the fix.
`a_sound_node_that_was_replaced_long_ago_is_erased` shows that an ordinary return needs no operator, at either version.

## Cost

A sound node with no proof keeps its data until an operator empties it. That takes eight later departures from one of its groups, or, before version 23, a note of absence that does not reach its last commit.
