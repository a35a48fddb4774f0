"""What a client reports when its way to the cluster misleads it."""

import asyncio
import json
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from leaseflow import AddressError, AsyncClient, RefusedError, UnknownError, _home, _host


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.may_greet.wait()
        self.answer(404, {"status": "refused", "code": "not_found", "message": "nothing"})
        self.server.has_greeted.set()

    def do_POST(self):
        worker = self.server
        self.rfile.read(int(self.headers["content-length"]))
        if self.headers.get("leaseflow-cluster", worker.cluster) != worker.cluster:
            return self.answer(503, {"status": "refused", "code": "unavailable", "message": "no"})
        worker.runs.append(worker.cluster)
        if worker.loses():
            self.close_connection = True
        else:
            self.answer(200, {"status": "committed", "result": worker.cluster})

    def answer(self, status, body):
        text = json.dumps(body).encode()
        self.send_response(status)
        said = {"leaseflow-cluster": self.server.cluster, "content-length": len(text)}
        for name, value in (said | self.server.added).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(text)

    def log_message(self, *_):
        pass


@pytest.fixture
def worker_of():
    """A stand-in for a worker of a cluster, which passes no upgrade."""
    started = []

    def start(cluster):
        worker = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        worker.cluster, worker.runs, worker.added, worker.loses = cluster, [], {}, lambda: False
        worker.may_greet, worker.has_greeted = threading.Event(), threading.Event()
        worker.may_greet.set()
        worker.url = f"http://127.0.0.1:{worker.server_port}"
        threading.Thread(target=worker.serve_forever, args=(0.01,), daemon=True).start()
        started.append(worker)
        return worker

    yield start
    for worker in started:
        worker.shutdown()
        worker.socket.close()


def test_a_lost_answer_is_unknown_though_the_first_call_ended_before_its_greeting(
    connect, worker_of
):
    worker = worker_of("a")
    worker.may_greet.clear()
    client = connect([worker.url])
    with pytest.raises(RefusedError):
        client.run("pay", {}, timeout_s=0.05)
    worker.may_greet.set()
    worker.has_greeted.wait()
    # By the end of another client's call, the first has read that answer.
    connect([worker.url]).run("pay", {})
    client.run("pay", {})
    worker.loses = lambda: True
    with pytest.raises(UnknownError) as raised:
        client.run("pay", {}, timeout_s=1)
    assert raised.value.id and raised.value.code != "bad_address"


def test_urls_of_two_clusters_are_paid_at_one_until_that_has_been_replaced(connect, worker_of):
    workers = {it: worker_of(it) for it in "ab"}
    client = connect([it.url for it in workers.values()])
    own = workers.pop(client.run("pay", {}))
    [other] = workers.values()
    own.loses = lambda: True
    for _ in range(2):
        with pytest.raises(UnknownError):
            client.run("pay", {}, timeout_s=1)
    assert other.runs == []
    own.added = {"leaseflow-closed": "true"}
    for _ in range(60):
        with suppress(UnknownError, RefusedError):
            assert client.run("pay", {}, timeout_s=1) == other.cluster
            return
    pytest.fail("it has not followed")


def test_only_a_call_that_is_not_in_doubt_follows_an_address_to_another_cluster(connect, worker_of):
    worker = worker_of("a")
    client = connect([worker.url])
    client.run("pay", {})

    def move():
        worker.cluster, worker.loses = "b", lambda: False
        return True

    worker.loses = move
    with pytest.raises(UnknownError):
        client.run("pay", {}, timeout_s=2)
    assert client.run("pay", {}) == "b"
    assert worker.runs == ["a", "a", "b"]


def test_nothing_is_sent_through_a_proxy_that_removes_both_copies_of_a_name(connect, worker_of):
    worker = worker_of("a")
    worker.added = {"leaseflow-target": "missing"}
    with pytest.raises(AddressError, match="removes both"):
        connect([worker.url]).run("pay", {})
    assert worker.runs == []


def test_a_page_of_a_history_may_be_larger_than_any_other_answer(connect, worker_of, monkeypatch):
    line, greet = {"changes": ["x" * (9 << 20)]}, Handler.do_GET

    def serve(it):
        it.answer(200, {"lines": [line], "next": None}) if "history" in it.path else greet(it)

    monkeypatch.setattr(Handler, "do_GET", serve)
    assert list(connect([worker_of("a").url]).history("lines")) == [line]


def test_a_client_that_has_rested_keeps_its_addresses_if_a_lookup_fails(
    connect, worker_of, monkeypatch
):
    found = [["127.0.0.1"]]

    async def look_up(_):
        if not found:
            raise OSError("the name server is out")
        return found.pop()

    monkeypatch.setattr(_host, "_addresses_of", look_up)
    client = connect([f"http://workers.test:{worker_of('a').server_port}"])
    client.run("pay", {})
    monkeypatch.setattr(_host, "IDLE_TIMEOUT_S", 0)
    monkeypatch.setattr(_host, "LOOKUP_INTERVAL_S", 0)
    assert client.run("pay", {}) == "a"


def test_a_closed_cluster_is_passed_over_and_costs_one_call_when_it_is_replaced(connect, worker_of):
    primary, standby = worker_of("a"), worker_of("b")
    standby.added, standby.loses = {"leaseflow-closed": "true"}, lambda: True
    # Each starts at either URL.
    for _ in range(10):
        client = connect([standby.url, primary.url])
        assert client.run("pay", {}) == "a"
    primary.added, standby.added = standby.added, primary.added
    primary.loses, standby.loses = standby.loses, primary.loses
    with pytest.raises(UnknownError):
        client.run("pay", {}, timeout_s=2)
    primary.runs.clear()
    assert client.run("pay", {}) == "b"
    assert (primary.runs, standby.runs) == ([], ["b"])


def test_silence_counts_only_up_to_the_last_greeting_that_was_missed(monkeypatch):
    monkeypatch.setattr(_home, "monotonic", lambda: 0)
    sighting = _home.Sighting()
    sighting.hear("a", False)
    sighting.miss()
    monkeypatch.setattr(_home, "monotonic", lambda: 31)
    assert sighting.may_serve("a")
    sighting.miss()
    assert not sighting.may_serve("a")


@pytest.mark.parametrize("name", ["workers.test", "127.0.0.1"])
@pytest.mark.parametrize("changes_loop", [False, True])
def test_a_client_that_has_rested_waits_for_its_own_cluster(
    worker_of, monkeypatch, name, changes_loop
):
    async def look_up(_):
        return ["127.0.0.1"]

    monkeypatch.setattr(_host, "_addresses_of", look_up)
    own, other = worker_of("a"), worker_of("b")
    away = {"leaseflow-target": "missing"}
    client = AsyncClient([f"http://{name}:{own.server_port}", other.url])

    async def begin():
        other.added = away
        assert await client.run("pay", {}) == "a"
        own.added, other.added = away, {}
        for host in client._workers.all:
            host._looked_up_at -= 120
            for worker in host.workers:
                worker.has_answered = False

    async def go_on():
        # The other is known to be there when its own is missed.
        await client._own_workers().all[1].workers[0].greet()
        client._workers._preferred = 0
        with pytest.raises(RefusedError):
            await client.run("pay", {}, timeout_s=0.5)
        own.added = {}
        assert await client.run("pay", {}) == "a"
        await client.close()

    async def both():
        await begin()
        await go_on()

    for step in [begin, go_on] if changes_loop else [both]:
        asyncio.run(step())
    assert other.runs == []


def test_an_address_that_changes_its_cluster_is_asked_again_after_any_rest(monkeypatch):
    monkeypatch.setattr(_home, "monotonic", lambda: 0)
    sighting = _home.Sighting()
    sighting.hear("a", False)
    sighting.hear("b", False)
    monkeypatch.setattr(_home, "monotonic", lambda: 5)
    for _ in range(8):
        assert sighting.may_serve("a")
        sighting.hear("b", False)
        sighting.renew()
    assert not sighting.may_serve("a")


def test_a_call_in_doubt_is_not_sent_in_plain_http_to_a_worker_that_would_not_check_it(
    connect, worker_of, monkeypatch
):
    worker, upgrades = worker_of(""), ["a"]

    def serve(it):
        if "upgrade" not in it.headers or not upgrades:
            return it.answer(404, {"status": "refused", "code": "not_found", "message": "no"})
        it.send_response(101)
        it.send_header("upgrade", it.headers["upgrade"])
        it.send_header("leaseflow-cluster", upgrades.pop())
        it.end_headers()
        it.rfile.read(1)
        it.close_connection = True

    def run(it):
        worker.runs.append("plain")
        it.close_connection = True

    monkeypatch.setattr(Handler, "do_GET", serve)
    monkeypatch.setattr(Handler, "do_POST", run)
    with pytest.raises(UnknownError):
        connect([worker.url]).run("pay", {}, timeout_s=2)
    assert worker.runs == []
