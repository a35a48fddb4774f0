"""The blocking client, at the ends of a process's life."""

import os
import subprocess
import sys

import pytest
from conftest import CLONE, PATIENCE_S, Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("processes")) as cluster:
        yield cluster


def printed_by(script, url):
    return subprocess.run(
        [sys.executable, "-c", script],
        cwd=CLONE / "sdk/python",
        env=os.environ | {"LEASEFLOW_URL": url, "PATIENCE_S": str(PATIENCE_S)},
        stdout=subprocess.PIPE,
        text=True,
        timeout=2 * PATIENCE_S,
        check=True,
    ).stdout


FORKED_IN_C = """
import ctypes, leaseflow, os, signal, threading, time
from contextlib import suppress

def is_polling(thread):
    with suppress(OSError), open(f"/proc/self/task/{thread.native_id}/wchan") as file:
        return "poll" in file.read()

client = leaseflow.Client(timeout_s=int(os.environ["PATIENCE_S"]))
client.run("increment", {"keys": ["forked"]})
# A thread that wanted the interpreter's lock at the fork would wedge any child.
deadline = time.monotonic() + 5
while not all(map(is_polling, threading.enumerate()[1:])) and time.monotonic() < deadline:
    time.sleep(0.01)
if ctypes.PyDLL(None).fork() == 0:
    signal.alarm(int(os.environ["PATIENCE_S"]))
    print(*client.run("increment", {"keys": ["forked"]}), flush=True)
    os._exit(0)
os.wait()
print(*client.run("increment", {"keys": ["forked"]}))
"""


def test_a_client_outlives_a_fork_that_python_is_not_told_of(cluster):
    assert printed_by(FORKED_IN_C, cluster.urls[0]) == "2\n3\n"


def test_such_a_child_can_exit_though_its_parent_had_looked_a_name_up(cluster):
    script = FORKED_IN_C.replace("forked", "exits").replace("os._exit(0)", "raise SystemExit")
    script = script.replace("os.wait()", "print(os.wait()[1])")
    assert printed_by(script, cluster.urls[0].replace("127.0.0.1", "localhost")) == "2\n0\n3\n"


AFTER_THE_MAIN_THREAD = """
import leaseflow, threading

def finish():
    threading.main_thread().join()
    print(*leaseflow.Client().run("increment", {"keys": ["last"]}))

import concurrent.futures.thread
threading.Thread(target=finish).start()
"""


def test_a_worker_is_reached_by_name_after_the_main_thread_has_ended(cluster):
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert printed_by(AFTER_THE_MAIN_THREAD, url) == "1\n"


def test_a_worker_that_cannot_be_reached_by_then_is_a_refusal():
    script = AFTER_THE_MAIN_THREAD + "threading.excepthook = lambda it: print(it.exc_type.__name__)"
    assert printed_by(script, "http://localhost:1") == "AddressError\n"


UNDER_GEVENT = """
from gevent import monkey
monkey.patch_all()
import asyncio, gevent, leaseflow, os

def watch():
    while True:
        seen.add(asyncio._get_running_loop())
        gevent.sleep(0.001)

def count():
    return client.run("increment", {"keys": ["green"]})[0]

seen, client = set(), leaseflow.Client(timeout_s=int(os.environ["PATIENCE_S"]))
watcher = gevent.spawn(watch)
print(max(each.get() for each in [gevent.spawn(count) for _ in range(50)]), seen)
watcher.kill()

async def inside():
    loop = asyncio.get_running_loop()
    return count(), asyncio.get_running_loop() is loop

print(*asyncio.run(inside()), flush=True)
heard, hear = [], leaseflow._connection.Connection.data_received
leaseflow._connection.Connection.data_received = lambda it, data: (heard.append(1), hear(it, data))
ended, end = os.pipe()
if os.fork() == 0:
    os.close(end)
    gevent.select.select([ended], [], [])
    os._exit(len(heard) > 0)
for _ in range(200):
    count()
os.close(end)
print(count(), os.waitpid(-1, 0)[1])
"""


def test_under_gevent_no_other_greenlet_sees_the_loop_and_no_child_runs_it(cluster):
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert printed_by(UNDER_GEVENT, url) == "50 {None}\n51 True\n252 0\n"
