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

`verify` keeps its nodes in its group on purpose, so that they end with it at Ctrl-C or when its terminal closes. If its shell exits during a pause, it reports that
the node `died by itself`, and fails. That is job control at work, and never a false pass. Under `setsid` the same run passed, and [its page](../../docs/promises.md#check-it-yourself) now says so.

## Test

`TestARestartedNodeIsNotInTheDriversProcessGroup` in `tools/outside-check/cluster_test.go`, which failed before.

## Cost

After Ctrl-C, all of `outside-check`'s nodes are left for `leaseflow cluster down`, and not just those that it never restarted.
