"""The batched protocol and learned routes. The last test kills a worker.

The relays of test_client.py pass only plain HTTP, so the fall-back is tested there.
"""

import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPConnection
from types import SimpleNamespace

import pytest
from conftest import CLONE, PATIENCE_S

from leaseflow import AbortedError, Committed, RefusedError, UnknownError


def at_once(count, call):
    with ThreadPoolExecutor(count) as threads:
        return list(threads.map(call, range(count)))


def in_background(work, *args):
    def quietly():
        with suppress(OSError):
            work(*args)

    threading.Thread(target=quietly, daemon=True).start()


@pytest.fixture
def tunnel(cluster):
    """Passes bytes to a worker and back. `meddle` forwards what it sends after the nth upgrade."""
    listener = socket.create_server(("127.0.0.1", 0))
    seen = SimpleNamespace(url=f"http://127.0.0.1:{listener.getsockname()[1]}")
    seen.connections = seen.upgrades = 0
    seen.sent = b""
    seen.meddle = lambda nth, data, client: client.sendall(data)

    def send_on(client, worker):
        while data := client.recv(1 << 16):
            seen.sent += data
            worker.sendall(data)
        worker.shutdown(socket.SHUT_RDWR)

    def send_back(client):
        port, nth = int(cluster.urls[0].rpartition(":")[2]), 0
        with client, socket.create_connection(("127.0.0.1", port)) as worker:
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            in_background(send_on, client, worker)
            while data := worker.recv(1 << 16):
                if nth:
                    seen.meddle(nth, data, client)
                    continue
                if data.startswith(b"HTTP/1.1 101"):
                    nth = seen.upgrades = seen.upgrades + 1
                client.sendall(data)

    def accept():
        while client := listener.accept()[0]:
            seen.connections += 1
            in_background(send_back, client)

    in_background(accept)
    with listener:
        yield seen
        listener.shutdown(socket.SHUT_RDWR)


def test_only_the_first_sending_of_an_id_that_was_made_up_is_marked_as_new(connect, tunnel):
    def lose_the_first(nth, data, client):
        client.shutdown(socket.SHUT_RDWR) if nth == 1 else client.sendall(data)

    tunnel.meddle = lose_the_first
    client = connect([tunnel.url])
    client.run("observe", "marked")
    client.run("observe", "marked", id="own", first_sent_ms=time.time_ns() // 1_000_000)
    # An id's name, its time in six bytes, and any mark.
    marks = re.findall(rb'(?s)"marked"\x01(?: .{32}|\x03own)\x01.{6}(\x01?)', tunnel.sent)
    assert re.fullmatch("100+", "".join(str(len(mark)) for mark in marks))


def test_calls_share_one_connection_and_each_gets_its_own_answer(connect, tunnel):
    client = connect(tunnel.url)
    client.get("absent")
    at_once(100, lambda value: client.run("put", {"key": f"shared:{value}", "value": value}))
    assert at_once(100, lambda index: client.get(f"shared:{index}")) == list(range(100))
    assert tunnel.upgrades > 0 and tunnel.connections < 10


def test_with_batching_off_nothing_is_upgraded(connect, tunnel):
    client = connect(tunnel.url, batching=False)
    assert client.run("increment", {"keys": ["plain"]}, id="plain") == [1]
    assert client.outcome("plain") == client.cancel("plain") == Committed([1])
    assert (client.get("plain"), tunnel.upgrades) == (1, 0)


@pytest.mark.parametrize("batching", [False, True])
def test_a_traceparent_reaches_the_failures(cluster, connect, batching):
    traceparent = f"00-{'a' * 31}{batching:d}-{'b' * 16}-01"
    client, deadline = connect(cluster.urls, batching=batching), time.monotonic() + PATIENCE_S
    with pytest.raises(AbortedError, match="exception"):
        client.run("misbehave", "throw", traceparent=traceparent)
    while traceparent not in cluster.operate("failures"):
        assert time.monotonic() < deadline
    assert client.run("increment", {"keys": []}, traceparent="\n") == []


def test_a_listing_has_values_a_direction_and_a_limit(client):
    client.run("increment", {"keys": ["", "list:a", "list:b", "list:c"]})
    assert list(client.entries("list:", reverse=True, limit=2)) == [("list:c", 1), ("list:b", 1)]
    assert list(client.keys("", start="", reverse=True)) == [""]


def test_a_return_may_arrive_a_byte_at_a_time(connect, tunnel):
    def trickle(_, data, client):
        for byte in data:
            client.sendall(bytes([byte]))
            time.sleep(0)

    tunnel.meddle, client, value = trickle, connect(tunnel.url), "é😀" * 50
    client.run("put", {"key": "trickle", "value": value})
    assert at_once(3, lambda _: client.get("trickle")) == [value] * 3


def test_a_call_that_no_frame_can_carry_fails_alone(connect, tunnel):
    client = connect(tunnel.url)
    client.get("absent")
    with pytest.raises(RefusedError, match="too_large"):
        client.run("put", {"key": "huge", "value": "x" * (3 << 20)})
    with pytest.raises(RefusedError, match="too_large"):
        client.get("x" * 70_000)
    with pytest.raises(RefusedError, match="bad_request"):
        client.run("increment", {"keys": []}, first_sent_ms=-1)
    with pytest.raises(UnicodeError):
        client.get("\ud800")
    assert (client.get("huge"), tunnel.upgrades) == (None, 1)


LOSSES = {
    "closed": lambda client: client.shutdown(socket.SHUT_RDWR),
    "garbled": lambda client: client.sendall(bytes([2, 0, 0, 0, 0, 99])),
    "silent": lambda client: None,
}


@pytest.mark.parametrize("how", LOSSES)
def test_a_run_counts_once_though_its_connection_is_lost(connect, tunnel, how):
    tunnel.meddle = lambda nth, data, to: LOSSES[how](to) if nth == 1 else to.sendall(data)
    assert connect(tunnel.url).run("increment", {"keys": [how]}) == [1]
    assert tunnel.upgrades > 1


def test_a_refusal_that_follows_a_lost_return_is_unknown(connect, tunnel):
    # Call 0 is refused as `unknown_workflow`, with no message and no advice.
    refusal = bytes([5, 0, 0, 0, 0, 4, 2, 0, 0])
    tunnel.meddle = lambda nth, _, to: LOSSES["closed"](to) if nth == 1 else to.sendall(refusal)
    with pytest.raises(UnknownError, match="unknown_workflow") as unknown:
        connect(tunnel.url).run("increment", {"keys": ["doubt"]}, id="doubt")
    assert unknown.value.id == "doubt"


def test_advice_about_a_url_that_was_not_given_is_ignored(connect, tunnel):
    def advise(_, data, client):
        """Commits with the result 7, and says that such runs belong at the stranger's."""
        texts = [b"increment", b"keys", b"lure", b"http://127.0.0.1:%d" % stranger.getsockname()[1]]
        advice = b"".join(bytes([len(text)]) + text for text in texts)
        frame = bytes([data[4], 0, 0, 1, ord("7"), 0, 1]) + advice + bytes([9])
        client.sendall(len(frame).to_bytes(4, "little") + frame)

    with socket.create_server(("127.0.0.1", 0)) as stranger:
        tunnel.meddle, client, advised = advise, connect(tunnel.url), 0
        while advised < 20:
            advised += client.run("increment", {"keys": ["lure"]}) == 7
        stranger.setblocking(False)
        with pytest.raises(BlockingIOError):
            stranger.accept()


PROGRAMS = {
    "sync": """
client = leaseflow.Client()
client.run("announce", {"topic": "left", "values": [1, 2]})
if os.fork() == 0:
    sys.exit(print(*client.run("increment", {"keys": ["program"]})))
os.wait()
print(*client.run("increment", {"keys": ["program"]}))
events = client.events("left")
next(events), next(events)
""",
    "async": """
client = leaseflow.AsyncClient()
for _ in range(2):
    print(*asyncio.run(client.run("increment", {"keys": ["program"]})))
""",
}


def test_a_client_outlives_a_fork_or_its_loop_and_lets_its_program_end(cluster, kind):
    script = "import asyncio, leaseflow, os, sys" + PROGRAMS[kind]
    ended = subprocess.run(
        [sys.executable, "-W", "ignore::DeprecationWarning", "-c", script],
        cwd=CLONE / "sdk/python",
        env=os.environ | {"LEASEFLOW_URL": cluster.urls[0]},
        capture_output=True,
        timeout=PATIENCE_S,
        check=True,
    )
    assert (ended.stdout, ended.stderr) == (b"1\n2\n", b"")


def test_runs_learn_where_their_hot_key_is_and_leave_it_when_it_dies(cluster, connect):
    def forwards(index):
        asking = HTTPConnection(cluster.urls[index].removeprefix("http://"))
        asking.request("GET", "/metrics")
        page = asking.getresponse().read().decode()
        return int(re.search(r"(?m)^leaseflow_forwards_total\S* (\d+)", page)[1])

    rounds = []

    def round_through(*clients):
        """Runs on three keys, each through its own client. Gives how many were forwarded."""
        before = sum(at_once(3, forwards))
        at_once(
            3, lambda i: [clients[i].run("increment", {"keys": [f"hot:{i}"]}) for _ in range(20)]
        )
        rounds.append(sum(at_once(3, forwards)) - before)
        return rounds[-1]

    # Each worker becomes the home of one key, so no one worker is right for all.
    pinned = [connect(url) for url in cluster.urls]
    while len(rounds) < 100:
        for _ in range(5):
            round_through(*pinned)
        if round_through(*[pinned[0]] * 3) >= 30:
            break

    client = connect(cluster.urls)
    assert round_through(client, client, client) > 0
    assert round_through(client, client, client) < 10

    os.kill(cluster.workers[1]["pid"], signal.SIGKILL)
    counts = at_once(3, lambda index: client.run("increment", {"keys": [f"hot:{index}"]}))
    assert counts == [[20 * len(rounds) + 1]] * 3
