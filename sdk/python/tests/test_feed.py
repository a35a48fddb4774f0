"""The change feed, from a scripted worker that can break off anywhere."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import pytest

from leaseflow import GapError, RefusedError, UnknownError

COMMIT = '{"cursor":"%s","changes":[{"key":"é","add":12345678901234567890}]}\n'
CUT = '{"cursor":"%s","resolved":"2027-01-08T10:29:53.200Z"}\n'
GAP = '{"cursor":"g","gap":{"from":"1","to":"2","reason":"it was stopped"}}\n'
# What follows each cursor, and whether it then breaks off.
SCRIPT = {
    "first": (COMMIT % "a" + "\n" + CUT % "b", True),
    "b": (COMMIT % "c" + COMMIT[:30] % "d", False),
    "c": (COMMIT % "d", False),
    "d": (CUT % "e", False),
    "e": (COMMIT % "f" + GAP + CUT % "h", False),
    "marked": (CUT % "marked-again", False),
    "marked-again": (CUT % "z" + '{"end":true}\n', False),
    "stuck": ("\n", True),
}


class Scripted(BaseHTTPRequestHandler):
    def do_GET(self):
        after = dict(parse_qsl(urlsplit(self.path).query)).get("after")
        refusal = '{"status":"refused","code":"cursor_expired","message":""}'
        text, breaks_off = SCRIPT.get(after, (refusal, False))
        head = f"HTTP/1.1 {200 if after in SCRIPT else 410} -\r\nconnection: close\r\n"
        is_marked = "marked" in str(after) and "end=marked" in self.headers.get("accept", "")
        kind = "application/jsonl" + "; end=marked" * is_marked
        head += f"content-type: {kind}\r\ntransfer-encoding: chunked\r\n\r\n"
        end = "" if breaks_off else "0\r\n\r\n"
        self.wfile.write(f"{head}{len(text.encode()):x}\r\n{text}\r\n{end}".encode())


@pytest.fixture
def reader(connect):
    with ThreadingHTTPServer(("127.0.0.1", 0), Scripted) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield connect(f"http://127.0.0.1:{server.server_port}")
        server.shutdown()


def test_a_feed_that_breaks_off_or_ends_between_cuts_gives_each_line_once(reader):
    lines = list(reader.changes(after="first"))
    assert "".join(line["cursor"] for line in lines) == "abcde"
    assert lines[0]["changes"] == [{"key": "é", "add": 12345678901234567890}]


def test_a_gap_an_expired_cursor_and_a_feed_that_never_gets_on_are_errors(reader):
    following = reader.changes(after="d", follow=True)
    assert next(following)["cursor"] + next(following)["cursor"] == "ef"
    with pytest.raises(GapError, match="was stopped") as raised:
        next(following)
    assert raised.value.cursor == "g"
    with pytest.raises(RefusedError, match="cursor_expired"):
        next(reader.changes(after="old", follow=True))
    with pytest.raises(UnknownError):
        next(reader.changes(after="stuck", timeout_s=0.1))


def test_a_feed_whose_end_is_marked_goes_on_until_that_mark(reader):
    assert [line["cursor"] for line in reader.changes(after="marked")] == ["marked-again", "z"]
