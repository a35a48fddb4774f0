# `stores spread` waited for a node whose log hung, and did not name it

## How it showed

In a simulation, one node's log stopped syncing, though the node still answered. A spread that put a new group on it had not ended after 150 s. It said only that the group was starting.
One that put none there ended, even if that node led the parent.

## Cause

A spread refuses a node that is down, and this one passed its roll call. A new group then needs a report from each of its first replicas to pass its startup check, and a report waits for the log.

## Fix

After the roll call, a spread asks for one report from each of a node's logs. If one takes over 10 s, it refuses that node by name, as it does one that is down, and has changed nothing.

A log may hang later, or have nothing to sync until then, and a node may die later too. So every 10 s while a new group is starting, the command asks its replicas for reports, and names those that give none.
It goes on waiting, and ends once the node is back with a sound disk. Nothing is handed down meanwhile, so no key waits.

The startup check is unchanged. It is what keeps empty replicas from reviving a group that has lost its data.

## Test

`a_spread_refuses_a_node_whose_log_hangs` and `a_spread_names_a_node_whose_log_hangs_once_it_has_begun`, in `crates/store/src/simulation/operators.rs`. Both failed without the fix.

## Cost

A spread first waits for what each log has yet to sync. It refuses a node whose log is 10 s behind even if no new group would have gone there.
