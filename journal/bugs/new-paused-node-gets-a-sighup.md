# A paused store node was ended by a SIGHUP

## How it showed

Once, in a fault run. The sender was not found, and the history was right.

## Cause

It can be the kernel. When a shell exits, its jobs' process groups are orphaned, and one that has a stopped member gets `SIGHUP` and `SIGCONT`. We paused a store node,
and let the shell of the program that had started it exit:

| The node was started | What became of it |
|---|---|
| In that program's process group | Ended by `SIGHUP`. On the kernel that we tried, the program and the other nodes lived on, just as was seen. |
| The same, with `SIGHUP` ignored, as under `nohup` | Woken early |
| In a session of its own, as `cluster up` does | Nothing |

The first run's logs are gone, so we cannot prove that this was its cause. Nothing in Leaseflow sends that signal, and to the store it is one more crash.

## Fix

`tools/outside-check` began with nodes from `cluster up`, but restarted them in its own group. They now get a session each.

`verify` kept its nodes in its group, so that they ended with it at Ctrl-C. If its shell exited during a pause, it reported that the node `died by itself`, and failed.
Now each of its nodes has a group of its own, as do those of `bench` and of the tests, and [the kernel kills it when its parent ends](../../crates/cluster/src/child.rs).

## Test

`TestARestartedNodeIsNotInTheDriversProcessGroup` in `tools/outside-check/cluster_test.go`, which failed before. So did
`the_nodes_of_verify_are_in_no_group_with_it_and_yet_end_with_it` in `crates/cli/tests/end_to_end/lifecycle.rs`.

## Cost

After Ctrl-C, all of `outside-check`'s nodes are left for `leaseflow cluster down`, and not just those that it never restarted.
