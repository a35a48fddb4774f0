"""Both clients behind a proxy that rewrites paths."""

import posixpath
import re
import threading
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote, unquote

import pytest

from leaseflow import Aborted, Committed, RefusedError

NAMES = ["a/b", "a//b", "c/../a/b", "a%2Fb", "a/b/", "a/b;c", "A/B", "a+b", "..", "a", "A"]


@pytest.fixture
def behind(connect, cluster):
    servers = []

    def behind(rewrite, dropped_header=""):
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                path, mark, query = self.path.partition("?")
                del self.headers["upgrade"], self.headers[dropped_header]
                with closing(HTTPConnection(cluster.urls[0].removeprefix("http://"))) as onward:
                    onward.request(self.command, rewrite(path, mark + query), body, self.headers)
                    answer = onward.getresponse()
                    self.send_response_only(answer.status)
                    self.end_headers()
                    self.wfile.write(answer.read())

            do_POST = do_GET

        servers.append(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, daemon=True).start()
        return connect(f"http://127.0.0.1:{servers[-1].server_port}")

    yield behind
    for server in servers:
        server.shutdown()


def tidy(path, query):
    return quote(posixpath.normpath(re.sub(";[^/]*", "", unquote(path)).strip()).lower()) + query


def test_no_name_becomes_another_behind_a_proxy_that_tidies_paths(behind):
    client, keys = behind(tidy), [*NAMES, "a "]
    for key in keys:
        client.run("put", {"key": key, "value": key}, id=key.replace(" ", "_"))
    assert [client.get(key) for key in keys] == keys
    assert client.outcome("a///b") is None
    assert isinstance(client.cancel("a///b"), Aborted)
    assert [client.cancel(id) for id in NAMES] == [Committed(None)] * len(NAMES)
    with pytest.raises(RefusedError, match="unknown_workflow"):
        client.run("x/../put")
    client.run("announce", {"topic": "news", "values": [1]})
    client.run("announce", {"topic": "News", "values": [2]})
    with closing(client.events("News")) as events:
        assert next(events).value == 2


def test_a_call_that_a_proxy_has_changed_is_refused(behind):
    client = behind(lambda path, _: path.replace("ann", "ann/"))
    with pytest.raises(RefusedError, match="a proxy has changed"):
        client.get("ann")
    with pytest.raises(RefusedError, match="a proxy has changed"):
        list(client.keys("ann"))


def test_a_changed_name_is_refused_behind_a_proxy_that_drops_the_target_too(behind):
    client = behind(lambda path, query: (path + query).replace("ann", "bo"), "leaseflow-target")
    with pytest.raises(RefusedError, match="a proxy has changed"):
        client.cancel("ann")
    assert client.outcome("bo") is None
