# 57. In Python, a run that had committed could raise a bare `RuntimeError` with no id

## How it showed

After the main thread had ended, another thread's payment lost its answer. The retry raised `RuntimeError`, so the caller had no id and no sign that money had moved.

## Cause

asyncio looks names up in a pool of threads, which Python closes as the main thread ends. The retry loop expected only `OSError`.

## Fix

With the pool closed, the name is now looked up on the event loop's own thread, so the call goes through. An exception while an answer is read counts as a lost answer. Once a copy is in doubt, any exception from an attempt becomes an `UnknownError` with the id. An answer that is nested too deeply, or has no code, counts as a proxy's.

## Test

`test_any_exception_that_follows_a_lost_answer_is_unknown` in `sdk/python/tests/test_client.py`, with `test_an_exception_while_the_first_answer_is_read_is_a_lost_answer`,
and `test_a_worker_is_reached_by_name_after_the_main_thread_has_ended` in `test_processes.py`. Without the fix the bare exception came out.

## Cost

After the main thread has ended, a slow lookup holds up the loop's other calls.
