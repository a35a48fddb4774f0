# 57. In Python, a run that had committed could raise a bare `RuntimeError` with no id

## How it showed

After the main thread had ended, another thread's payment lost its answer. The retry raised `RuntimeError`, so the caller had no id and no sign that money had moved.

## Cause

asyncio looks names up in a pool of threads, which Python closes as the main thread ends. The retry loop expected only `OSError`.

## Fix

That is now a failure to connect like any other, so other workers are tried. Once a copy is in doubt, any exception from an attempt becomes an `UnknownError` with the id. An answer that is nested too deeply, or has no code, counts as a proxy's.

## Test

`test_any_exception_that_follows_a_lost_answer_is_unknown` in `sdk/python/tests/test_client.py`, and `test_a_name_that_cannot_be_looked_up_at_exit_is_a_refusal` in `test_processes.py`. Without the fix the bare exception came out.

## Cost

None.
