# A leader whose log hung held up every move of its group

## How it showed

In a simulation, one node's log stopped syncing, though it could still save its placement map. A `stores` command that moved a replica of a group which that node led had not ended
after 60 s, even if it was that node's removal. It said that the newcomer was copying the group, or that the group had no leader.

## Cause

Such a leader stays, since [its followers commit without it](new-leaders-disk-stalls-its-group.md). But a replica's report waits for its log. A newcomer needs the leader's to pass
its startup check, and a leader that is to stay a voter asks for its own. It gave way only [if it could not save the command's aim](new-hung-disk-holds-up-stores-commands.md).

## Fix

Before each step of a move, a leader waits half a second for its log. If that is not enough, it looks for a voter that reports, and whose log is therefore not stuck. It gives way if its own has
still not synced 2 s later. With no such voter it goes on as before.

At first the 2 s counted from the start of the step. With every disk at 2.5 s an entry, a follower had always just finished, and each new leader gave way in turn: 45 elections in 150 s, and no end.

A newcomer whose own log hangs is still waited for, and the command names it.

The successor is not sent the aim that its leader could not save. It need not be: the command has told every node that it can reach, and any other costs one more handover, as was known.

## Test

`nor_does_a_leader_whose_log_hangs`, in `crates/store/src/simulation/operators.rs`. Without the fix, the first move of that leader's group never ended.
`no_leader_gives_way_to_one_whose_log_is_as_slow` failed with the first fix. Its command now takes 61 s, and took 66 s with neither.

Of 44 more runs with disks of uneven speed, some under load, 40 ended. With no load, a group went through up to 13 terms.
In the other four, one log hung and [another could not keep up](new-move-never-ends-on-busy-disks.md#with-one-log-hung). They did not end with leaders that never give way either.

## Cost

Each step waits for what the leader has yet to sync. A leader whose log is 2 s behind a follower's is replaced during a command.
