"""The three SDKs, each driven by its program in sdk-clients/."""

import os
import socketserver
import threading

from ..lab import PACKAGE, ROOT, SCRATCH, SDK_PYTHON, shell, together
from . import wire
from .cluster import Cluster
from .expecting import expect, insist

CLIENTS = PACKAGE.parent / "sdk-clients"
COMMANDS = {
    "typescript": ["node", CLIENTS / "tally.mjs"],
    "python": [SDK_PYTHON, "-B", CLIENTS / "tally.py"],
    "go": [SCRATCH / "tally"],
}
GIVEN, ADVISED = "http://127.0.0.1:7400", "http://127.0.0.1:7401"


def build():
    shell("go", "build", "-o", SCRATCH / "tally", ".", cwd=CLIENTS)


def tally(language, urls, key, threads=1, seconds=0, calls=0):
    env = os.environ | {"LEASEFLOW_URL": ",".join(urls), "PYTHONPATH": str(ROOT / "sdk/python")}
    words = *COMMANDS[language], key, threads, seconds, calls
    return shell(*words, env=env, timeout=200, check=False)


def sdks():
    """Each adds to a key of its own under faults, and cancels the runs that stay unknown."""
    build()
    cluster = Cluster(workers=3)
    with cluster.faults():
        ends = together(lambda it: tally(it, cluster.urls, it, threads=16, seconds=45), COMMANDS)
    for language, done in zip(COMMANDS, ends):
        print(f"{language}: committed, refused and cancelled: {done.stdout.strip()}")
        count = insist(cluster.get, language).field("value")
        is_exact = done.returncode == 0 and count == int(done.stdout.split()[0])
        expect(f"just {language}'s commits took effect, once", is_exact, (count, done.stderr))


class Adviser(socketserver.StreamRequestHandler):
    """Poses as a worker. It commits every run, and advises sending the next one to ADVISED."""

    def handle(self):
        self.server.calls += 1
        while head := b"".join(iter(lambda: self.rfile.readline() or b"\r\n", b"\r\n")).lower():
            if b"upgrade:" in head:
                self.serve_batches()
            elif head.startswith(b"get /v1/ "):
                refusal = b'{"status":"refused","code":"bad_request","message":"no such call"}'
                self.answer(b"400 Bad Request", refusal)
            else:
                self.server.calls += 1
                self.rfile.read(int(head.partition(b"content-length:")[2].split(b"\r")[0] or 0))
                self.answer(b"200 OK", b'{"status":"committed","result":1}')

    def answer(self, status, body):
        head = b"HTTP/1.1 %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
        self.wfile.write(head % (status, len(body)) + body)

    def serve_batches(self):
        self.wfile.write(
            b"HTTP/1.1 101 Switching Protocols\r\n"
            b"Connection: upgrade\r\nUpgrade: leaseflow-batch/4\r\n\r\n"
        )
        # For `add`, when its `key` is "k", with a strength of 9.
        route = b"".join(map(wire.text, ["add", "key", "k", ADVISED])) + wire.varint(9)
        while request := wire.read_frame(self.rfile):
            self.server.calls += 1
            number = request[: next(at for at, byte in enumerate(request) if byte < 128) + 1]
            self.wfile.write(wire.frame(number + wire.COMMITTED + wire.text("1") + b"\0\1" + route))


def pose_as_a_worker(url):
    server = socketserver.ThreadingTCPServer(("127.0.0.1", int(url.split(":")[2])), Adviser)
    threading.Thread(target=server.serve_forever).start()
    return server


def routes():
    build()
    given, advised = pose_as_a_worker(GIVEN), pose_as_a_worker(ADVISED)

    def calls_at_each(language, urls):
        given.calls = advised.calls = 0
        done = tally(language, urls, "k", calls=50)
        assert done.stdout.split() == ["50", "0", "0"], done
        return given.calls, advised.calls

    for language in COMMANDS:
        calls = calls_at_each(language, [GIVEN])
        stays = calls[0] >= 50 and calls[1] == 0
        expect(f"{language} ignores a URL that it was not given", stays, calls)
        # Or the advice may only have been malformed.
        calls = calls_at_each(language, [GIVEN, ADVISED])
        expect(f"{language} follows the same advice about one that it was", calls[1] > 30, calls)
