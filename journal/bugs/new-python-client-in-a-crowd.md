# The Python client collapsed in a crowd, and leaked its loop under gevent

**The crowd.** Calls that started together each waited for one shared greeting with `asyncio.wait`, whose clean-up walks every other waiter.
Half of 50,000 failed. A cheaper wait would have left the rest: each attempt's second of patience ran while the others were still starting,
and in plain HTTP each took a socket. So attempts now pass a gate, of 4,096 with a batched connection and 256 without, and their patience
counts from there. Retries go first, since they are in doubt. The gate is the client's, and not each worker's, or a frozen worker would keep its line.
On a busy machine a run then cost 59 µs among 5,000 and 84 µs among 50,000, and none failed.

**gevent.** There the client's thread is a greenlet, and Python notes the running loop for each real thread. So every other greenlet saw ours, and Django
refused its queries. A real thread would need gevent's unpatched sockets, and a way to wake a greenlet from outside. Instead the loop puts back what the others
had whenever it waits, which needs no knowledge of gevent. Such a greenlet also survives a fork, and read its parent's answers. It now stops there.

**Tests.** `test_crowds.py`, and `test_under_gevent_no_other_greenlet_sees_the_loop_and_no_child_runs_it`.
