"""Both clients against a real cluster. The last test kills workers."""

import asyncio
import os
import signal
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import Cluster

from leaseflow import Aborted, AbortedError, AddressError, Committed, RefusedError, UnknownError


@pytest.fixture
def relay():
    """Passes requests to a worker. `meddle` may change, stream or drop answers to runs and `reads`."""
    servers = []

    def relay(url, meddle=lambda headers, answer: answer, tls=None, reads=None):
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                with closing(HTTPConnection(url.removeprefix("http://"))) as onward:
                    onward.request(self.command, self.path, body, dict(self.headers))
                    response = onward.getresponse()
                    answer = response.status, response.read()
                is_meddled = self.command == "POST" or self.path.split("/")[-1] == reads
                if answer := meddle(self.headers, answer) if is_meddled else answer:
                    self.send_response(answer[0])
                    self.end_headers()
                    pieces = [answer[1]] if isinstance(answer[1], bytes) else answer[1]
                    with suppress(ConnectionError):
                        self.wfile.writelines(pieces)

            do_POST = do_GET

        servers.append(server := ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        return f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"

    yield relay
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.mark.parametrize("batching", [True, False])
def test_a_watch_follows_a_query(connect, cluster, batching):
    client, key = connect(cluster.urls, batching=batching), f"watched-{batching}"
    with closing(client.watch("look", [["get", key]])) as results, ThreadPoolExecutor() as pool:
        assert next(results) == [None]
        for count in (1, 2):
            pool.submit(client.run, "increment", {"keys": [key]})
            assert next(results) == [count]
    with pytest.raises(AbortedError, match="exception"):
        next(client.watch("look", 7))
    with pytest.raises(RefusedError, match="only a query"):
        next(client.watch("increment", {"keys": [key]}))


def test_a_loop_acknowledges_only_the_events_that_it_went_past(client):
    client.run("announce", {"topic": "news", "values": [1, 2]})
    with closing(client.events("news", lease_s=0.001)) as events:
        first, second = next(events), next(events)
    assert (first.value, second.value) == (1, 2)
    while not (left := client.receive("news", lease_s=0.001)):
        pass
    assert left == [second]
    client.ack("news", [second.id])
    assert client.receive("news") == []


def test_events_that_are_still_arriving_are_waited_for_until_the_deadline(cluster, connect, relay):
    def trickle(headers):
        end = time.monotonic() + slowness * int(headers["leaseflow-timeout-ms"]) / 1000
        while time.monotonic() < end:
            yield b" "
            time.sleep(0.02)
        yield b'{"events": [{"id": "a", "value": 1}]}'

    slowness = 1.5
    client = connect(relay(cluster.urls[0], lambda headers, _: (200, trickle(headers))))
    assert [event.value for event in client.receive("slow")] == [1]
    slowness = float("inf")
    with pytest.raises(UnknownError):
        client.receive("slow", timeout_s=1.5)


def test_a_result_an_abort_and_a_refusal_are_told_apart(client):
    assert client.run("increment", {"keys": ["told"]}) == [1]
    with pytest.raises(AbortedError, match="declined: not today"):
        client.run("decline", {"key": "told"})
    with pytest.raises(RefusedError, match="unknown_workflow"):
        client.run("absent")
    with pytest.raises(ValueError):
        client.run("put", {"key": "told", "value": float("nan")})
    assert client.get("told") == 1


def test_a_query_stores_no_id(client):
    for count in [1, 2]:
        client.run("increment", {"keys": ["queried"]})
        assert client.run("look", [["get", "queried"]], id="query") == [count]
    assert client.outcome("query") is None


def test_a_mistaken_type_is_refused_and_not_taken_for_something_else(client):
    for call in [
        lambda: client.ack("news", "one-id"),
        lambda: list(client.keys(None)),
        lambda: client.get(None),
        lambda: client.outcome(None),
        lambda: client.cancel(None),
        lambda: client.run("increment", {"keys": []}, id=17),
    ]:
        with pytest.raises(RefusedError, match="bad_request"):
            call()


def test_an_abort_has_the_id_that_the_client_made(client):
    with pytest.raises(AbortedError) as aborted:
        client.run("decline", {"key": "a"})
    assert client.outcome(aborted.value.id) == Aborted("declined", "not today")


def test_a_large_integer_is_refused_on_its_way_in_and_exact_on_its_way_out(client):
    with pytest.raises(RefusedError, match="9007199254740993"):
        client.run("put", {"key": "large", "value": 2**53 + 1})
    for amount in [2**53 - 1, 2]:
        client.run("collect", {"key": "large", "amount": amount})
    assert client.get("large") == 2**53 + 1


def test_an_id_replays_its_outcome_and_can_be_looked_up_or_cancelled(cluster, connect, client):
    args, id = {"keys": ["once"]}, "a/b?c"
    assert client.outcome(id) is None
    for url in cluster.urls:
        assert connect(url).run("increment", args, id=id) == [1]
    assert client.outcome(id) == client.cancel(id) == Committed([1])
    with pytest.raises(RefusedError, match="id_reused") as reuse:
        client.run("increment", {"keys": []}, id=id)
    assert reuse.value.original == Committed([1])

    assert isinstance(client.cancel("never"), Aborted)
    with pytest.raises(AbortedError, match="cancelled"):
        client.run("increment", args, id="never")
    with pytest.raises(RefusedError):
        client.run("increment", args, id="é\n")


def test_any_key_and_any_value_can_be_read(client):
    for key in ["", ".", "..", "a/../b", "%41 ?#+é😀\n"]:
        assert client.get(key, "absent") == "absent"
        for value in [None, {"key": key, "status": "refused"}, "x" * 65_000]:
            client.run("put", {"key": key, "value": value})
            assert client.get(key, "absent") == value


def test_keys_are_listed_in_order_over_several_pages(client):
    expected = [f"l+ &{index:04}" for index in range(2100)]
    for start in range(0, len(expected), 60):
        client.run("increment", {"keys": expected[start : start + 60]})
    assert list(client.keys("l+ &")) == expected
    assert list(client.entries("l+ &", reverse=True)) == [(key, 1) for key in reversed(expected)]


def test_a_wrong_address_fails_without_waiting_for_the_deadline(cluster, connect):
    for url in ["http://127.0.0.1:1", cluster.stores[0]["url"]]:
        with pytest.raises(AddressError, match=url):
            connect(url, timeout_s=1e6).run("increment", {"keys": []})
        assert connect([url, cluster.urls[0]]).run("increment", {"keys": []}) == []
    with pytest.raises(AddressError):
        connect("localhost:7400")


def test_a_slow_name_whose_first_address_is_silent_is_waited_for(cluster, connect, monkeypatch):
    # A port whose queue is full drops what it is sent, as a dead machine does.
    port = int(cluster.urls[0].rsplit(":", 1)[1])
    addresses = [("127.0.0.2", port), ("127.0.0.1", port)]
    # Otherwise they are shuffled.
    monkeypatch.setattr("leaseflow._host._random.randint", max)
    with socket.create_server(addresses[0], backlog=0):

        def look_up(*_, **__):
            time.sleep(2.5)
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", it) for it in addresses]

        with socket.create_connection(addresses[0]):
            monkeypatch.setattr(socket, "getaddrinfo", look_up)
            assert connect(f"http://workers:{port}").get("absent") is None


def test_a_lost_answer_is_asked_for_at_another_worker(cluster, connect, relay, monkeypatch):
    seen = []

    def lose_the_first(headers, answer):
        seen.append(headers)
        return answer if len(seen) > 1 else None

    monkeypatch.setenv("LEASEFLOW_TOKEN", "secret")
    monkeypatch.setenv("LEASEFLOW_URL", ",".join(relay(u, lose_the_first) for u in cluster.urls))
    assert connect(None).run("increment", {"keys": ["lost"]}) == [1]

    first, second, *_ = seen
    assert first["host"] != second["host"]
    assert "authorization" not in first, "a token is never sent in the clear"
    for name in ["idempotency-key", "leaseflow-first-sent"]:
        assert first[name] and first[name] == second[name]


def test_under_an_id_window_an_old_id_is_refused_and_not_taken_for_a_new_one(connect, tmp_path):
    with Cluster(tmp_path) as windowed:
        windowed.operate("id-window", "1h", "--yes")
        client = connect(windowed.urls)
        assert client.run("increment", {"keys": ["new"]}) == [1]
        with pytest.raises(RefusedError, match="bad_request.*first_sent_ms"):
            client.run("increment", {"keys": ["own"]}, id="own")
        now_ms = time.time_ns() // 1_000_000
        assert client.run("increment", {"keys": ["own"]}, id="own", first_sent_ms=now_ms) == [1]
        with pytest.raises(RefusedError, match="id_expired"):
            client.run("increment", {"keys": ["old"]}, id="old", first_sent_ms=1)
        for call in [client.outcome, client.cancel]:
            with pytest.raises(RefusedError, match="id_expired"):
                call("old", first_sent_ms=1)


def test_a_refusal_that_follows_a_lost_answer_is_unknown(cluster, connect, relay):
    refusal = b'{"status": "refused", "code": "unknown_workflow", "message": ""}'
    answers = iter([(502, b"Bad Gateway"), (404, refusal)])
    client = connect(relay(cluster.urls[0], lambda *_: next(answers)))
    with pytest.raises(UnknownError):
        client.run("increment", {"keys": ["doubt"]})


@pytest.mark.parametrize(
    "page",
    [
        (200, b'{"value": "ok"}'),
        (404, b'{"code": "not_found"}'),
        (502, b'{"status": "aborted", "code": "upstream", "message": ""}'),
        (503, b'{"status": "refused"}'),
    ],
)
def test_a_page_that_only_looks_like_another_calls_answer_settles_nothing(
    cluster, connect, relay, page
):
    pages = [page]
    client = connect(relay(cluster.urls[0], lambda _, answer: pages.pop() if pages else answer))
    assert client.run("increment", {"keys": [f"paged:{page[0]}"]}) == [1]


def test_another_apis_404_does_not_pass_for_an_absent_key_or_outcome(cluster, connect, relay, kind):
    name, page = f"routed-{kind}", (404, b'{"code": "not_found", "message": "endpoint not found"}')
    connect(cluster.urls[0]).run("increment", {"keys": [name]}, id=name)
    pages = []
    url = relay(cluster.urls[0], lambda _, answer: pages.pop() if pages else answer, reads=name)
    client = connect(url)
    pages.append(page)
    assert client.get(name) == 1
    pages.append(page)
    assert client.outcome(name) is not None
    assert not pages
    assert (client.get("unrouted"), client.outcome("unrouted")) == (None, None)


def test_an_exception_while_the_first_answer_is_read_is_a_lost_answer(
    cluster, connect, monkeypatch, kind
):
    def fail_once(*_):
        monkeypatch.undo()
        raise MemoryError

    client = connect(cluster.urls[0], batching=False)
    client.get("absent")
    monkeypatch.setattr("leaseflow._http._parse", fail_once)
    assert client.run("increment", {"keys": [f"unread:{kind}"]}) == [1]


@pytest.mark.parametrize("error", [RuntimeError, MemoryError])
def test_any_exception_that_follows_a_lost_answer_is_unknown(
    cluster, connect, relay, monkeypatch, error
):
    async def fail(*_, **__):
        raise error

    def lose_and_break(*_):
        monkeypatch.setattr(asyncio.BaseEventLoop, "create_connection", fail)

    client = connect(relay(cluster.urls[0], lose_and_break))
    client.get("greeting")
    with pytest.raises(UnknownError) as unknown:
        client.run("increment", {"keys": []}, id=error.__name__, timeout_s=2)
    assert unknown.value.id == error.__name__


def test_overload_moves_a_request_to_another_worker_but_not_its_client(cluster, connect, relay):
    hosts = []

    def meddle(headers, answer):
        hosts.append(headers["host"])
        busy = b'{"status": "unknown", "code": "overloaded", "message": ""}'
        return (429, busy) if len(hosts) <= 3 else answer

    client = connect([relay(url, meddle) for url in cluster.urls])
    for _ in range(2):
        client.run("increment", {"keys": ["busy"]})
    assert [host == hosts[0] for host in hosts] == [True, True, True, False, True]


def test_retries_after_overload_are_within_a_budget(cluster, connect, relay, monkeypatch):
    monkeypatch.setattr(ThreadingHTTPServer, "request_queue_size", 128)
    attempts = []

    def meddle(headers, answer):
        attempts.append(headers)
        return 429, b'{"status": "unknown", "code": "overloaded", "message": ""}'

    def run(_):
        with pytest.raises(UnknownError):
            client.run("increment", {"keys": ["budget"]})

    client = connect(relay(cluster.urls[0], meddle), timeout_s=2)
    with ThreadPoolExecutor(100) as threads:
        list(threads.map(run, range(100)))
    assert len(attempts) <= 250


def test_an_authority_in_the_ca_file_need_not_be_a_root(cluster, connect, relay, tmp_path):
    for name, extension, issuer in [
        ("root", "keyUsage=keyCertSign", ""),
        ("middle", "keyUsage=keyCertSign", "-CA root -CAkey root.key"),
        ("cert", "subjectAltName=IP:127.0.0.1", "-CA middle -CAkey middle.key"),
    ]:
        making = f"-subj /CN={name} -keyout {name}.key -out {name} -addext {extension} {issuer}"
        words = f"openssl req -x509 -newkey rsa:2048 -nodes {making}".split()
        subprocess.run(words, cwd=tmp_path, check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "cert", tmp_path / "cert.key")
    url = relay(cluster.urls[0], tls=tls)
    assert connect(url, ca_file=tmp_path / "middle").get("secure") is None


def test_a_certificate_is_trusted_only_through_the_ca_file(cluster, connect, relay, tmp_path):
    making = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=test"
    names = ["-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(making.split() + names, cwd=tmp_path, check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "cert", tmp_path / "key")
    url = relay(cluster.urls[0], tls=tls)
    with pytest.raises(AddressError, match="certificate"):
        connect(url).get("secure")
    assert connect(url, ca_file=tmp_path / "cert").get("secure") is None


def test_the_deadline_gives_unknown_and_its_id_then_settles_it(cluster, client):
    args = {"keys": ["late"]}
    for store in cluster.stores:
        os.kill(store["pid"], signal.SIGSTOP)
    with pytest.raises(UnknownError) as unknown:
        client.run("increment", args, timeout_s=1.5)
    for store in cluster.stores:
        os.kill(store["pid"], signal.SIGCONT)
    assert client.run("increment", args, id=unknown.value.id) == [1]


def test_each_run_counts_once_while_one_worker_is_killed_and_another_paused(cluster, connect):
    killed, paused, _ = (worker["pid"] for worker in cluster.workers)
    faults = {100: (killed, signal.SIGKILL), 250: (paused, signal.SIGSTOP)}
    clients = [connect(cluster.urls) for _ in range(24)]

    def call(turn):
        [count] = clients[turn % len(clients)].run("increment", {"keys": ["count"]})
        if count in faults:
            os.kill(*faults[count])
        return count

    with ThreadPoolExecutor(len(clients)) as threads:
        counts = sorted(threads.map(call, range(480)))
    os.kill(paused, signal.SIGCONT)
    assert counts == list(range(1, 481))
    assert clients[0].get("count") == 480
