# Two `stores` commands with opposed aims undid each other's work, and both succeeded

## How it showed

It was found by reading. In the simulation, `stores add` was suspended while `stores remove` emptied the same nodes and said that they could be stopped.
It then filled them again, and succeeded.

## Cause

A leader took a step for whoever asked.

## Fix

A request for a move carries its command's [aim](12-spread-uses-removed-nodes.md), and a leader that knows a later one refuses it. The earlier command then fails, and says why.
A command that is run again keeps its aim, so two copies of one do not stop each other.

## Test

`of_two_commands_with_opposed_aims_the_later_wins_and_the_earlier_says_so`, in `crates/store/src/simulation/operators.rs`. Without the fix, both succeeded.

## Cost

None beyond that of bug 12.
