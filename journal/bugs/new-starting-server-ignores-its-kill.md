# A PostgreSQL server that had just started could outlive its kill, and so fail `verify`

## How it showed

Once, on a crowded machine, `verify --postgres 1` said `store-2 will not die` after a minute, and then that promise 5 was broken.

## Cause

A job that a script starts with `&` ignores `SIGQUIT` and `SIGINT`, and its children inherit that. Those are the signals that crash and stop a server, and each is sent once.
One that came after the server had the node's lock, and before it had its own handlers, was dropped. The other nodes stayed dead while this one was waited for.

## Fix

Both signals are set back to their defaults before the lock is taken, so a server that can be found can be ended.

## Test

`a_server_that_has_no_handlers_yet_is_ended_by_signals_that_its_parent_ignores`, in `crates/cluster/src/postgres.rs`, which failed before.

## Cost

None.
