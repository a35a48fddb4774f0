# 44. Python's blocking client hung for ever after a fork made in C

## How it showed

If an application made one call while uWSGI loaded it, every call in every child waited for ever, past its timeout.

## Cause

The client learned of a fork only from `os.register_at_fork`, whose hooks C code need not run. So the child handed its calls to a thread that it did not have.

## Fix

The thread is looked up by the process's id at each call, with no lock.

If the URL had a name, the child still hung as it exited, so uWSGI with `--max-requests` stopped serving. asyncio had looked that up in a pool, whose threads
Python joins at exit. The blocking client's loop now looks each name up on a thread that nobody joins.

## Test

`test_a_client_outlives_a_fork_that_python_is_not_told_of` in `sdk/python/tests/test_processes.py`. Without the fix the child printed nothing, and was ended by its alarm.
So it was in `test_such_a_child_can_exit_though_its_parent_had_looked_a_name_up`.

## Cost

One `getpid` for each blocking call, and a thread for each connection to a name, until that is found. The client's own loop ignores the process's event loop policy.

## What no client can mend

If C code forks while another Python thread is running, and does not tell the interpreter, the child may hang inside CPython. That was 4 of 8 forks while
another thread made calls, and 12 of 20 with no client at all.
