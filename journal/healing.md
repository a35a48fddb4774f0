# A store that heals

## The problem

A dead store node was never replaced. A spare sat idle beside it for six minutes, `status` exited with 0, and one more failure would have stopped the store.
Every step of a move or a split existed, and could be repeated. Only the choosing needed a person.

## What was built

A [controller](../crates/store/src/control/healing/mod.rs) on the meta group's leader asks every node for its status each second. A pure function of that and the placement map gives one action, and the words for `status`.
It chooses again every two seconds of a move, so a copy to a node that has died holds nothing up.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who counts a silence | Each node, by its gossip. Most of those that answer must agree. | The controller alone: it is often the dead node's successor, each handover would start the five minutes again, and one cut link would condemn a live node. |
| A log that hangs, on a node that answers | The node says how long its sync has been under way. From 30 s, that counts as a silence. | Its leaders' view of its lag: a slow link or a long snapshot looks the same. |
| Two controllers | Each step names the membership that it was chosen for. | A lease: the steps are safe without one. But a stale *target* would replace two voters at once, so the leader's own check of its last step was not enough. |
| Knowing that a command runs | Any node that a command asked for a step in the last 8 s says so, and refuses the controller. | A note in the map that the command has ended: a killed command would stop healing for good. |
| Not waiting for a replaced node | A set of its own in the map | The set of removed nodes: a node that returned would then never be given a share. |
| Splitting onto nodes that no command named | A step that is refused once there is a later desired placement | Raising the desired placement: that could cancel a command which began at the same moment. |
| Many nodes dead at once | Heal every group that has a leader. | Doing nothing past a third: two of five is when it matters most. One move at a time, and the rule of zones, already rule out a storm. |
| When to split | A round begins when the *smallest* table is too large. | The mean, or the parent's: a parent keeps its child's half until a compaction, and would split again at once. |
| A copy that never ends | After a minute, and a second for each 2 MiB, every other choice comes first for an hour. | Giving it up: it may be the only place left. |

## Tests

`seeded_healing_with_wrong_verdicts_and_two_controllers_never_costs_a_right_answer` runs the usual faults with a delay of 300 ms, so most verdicts are wrong.
A second controller takes live nodes for dead at random, acts on surveys that are up to 400 ms old, and splits groups. In the end a node dies for good.
`verify --faults lose-store-node` does that with real processes, and then reboots the survivors.

An independent check ran six secured nodes under `verify --url`. Three died in turn, and each was healed about 10 s later, with a delay of 4 s. The survivors were rebooted, killed and cleanly, and served in 4 s.
A node was removed and added back as its replicas were being erased, with generations on real disks. Every promise held, as in `verify` with all faults and two spares. [A clean reboot during a move](deposits.md#what-an-independent-check-found) stayed down, and is mended. `verify` called the timers that waited for that group lost. In a run where the group was brought back, they all came.

## What is left

- Replicas are balanced by count, and not by size or load. Journal groups are never split, since they do not grow.
