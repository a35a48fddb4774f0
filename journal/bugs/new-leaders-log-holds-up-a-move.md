# A leader whose log hung held up every move of its group

## How it showed

In a simulation, one node's log stopped syncing, though it could still save its placement map. A `stores` command that moved a replica of a group which that node led had not ended
after 60 s, even if it was that node's removal. It said that the newcomer was copying the group, or that the group had no leader.

## Cause

Such a leader stays, since [its followers commit without it](new-leaders-disk-stalls-its-group.md). But a replica's report waits for its log. A newcomer needs the leader's to pass
its startup check, and a leader that is to stay a voter asks for its own. It gave way only [if it could not save the command's aim](new-hung-disk-holds-up-stores-commands.md).

## Fix

Before each step of a move, a leader waits up to 2 s for its log. If that is not enough, it gives way to a voter that has just reported, and whose log is therefore not stuck. With no such voter it goes on as before.

A newcomer whose own log hangs is still waited for, and the command names it.

The successor is not sent the aim that its leader could not save. It need not be: the command has told every node that it can reach, and any other costs one more handover, as was known.

## Test

`nor_does_a_leader_whose_log_hangs`, in `crates/store/src/simulation/operators.rs`. Without the fix, the first move of that leader's group never ended.

## Cost

Each step waits for what the leader has yet to sync. A leader whose log is 2 s behind is replaced during a command.
