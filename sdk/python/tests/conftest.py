"""A real cluster, and clients of both kinds behind one blocking face."""

import asyncio
import json
import os
import random
import subprocess
import threading
from pathlib import Path

import pytest

from leaseflow import AsyncClient, Client

CLONE = Path(__file__).parents[3]
PROGRAM = os.environ.get("LEASEFLOW_BIN") or CLONE / "target/release/leaseflow"
# Only a test that is going to fail waits this long.
PATIENCE_S = 60
PORT_CHOICES_MAX = 5


def leaseflow(*args):
    return subprocess.run([PROGRAM, *map(str, args)], capture_output=True, text=True, check=False)


class Cluster:
    def __init__(self, folder, is_secured=False):
        flags = ["--workers", 3, *(["--tls"] if is_secured else [])]
        for choice in range(PORT_CHOICES_MAX):
            self.dir, port = folder / str(choice), random.randrange(27_000, 28_000, 20)
            up = leaseflow("cluster", "up", "--dir", self.dir, "--base-port", port, *flags)
            if "in use" not in up.stderr:
                break
        assert up.returncode == 0, up.stderr
        nodes = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        self.workers = [node for node in nodes if node["role"] == "worker"]
        self.stores = [node for node in nodes if node["role"] == "store"]
        self.urls = [worker["url"] for worker in self.workers]
        self.identity = ["--tls-dir", self.dir / "certs/nodes/operator"] if is_secured else []

    def operate(self, *args):
        finished = leaseflow(*args, "--url", self.urls[0], *self.identity)
        assert finished.returncode == 0, finished.stderr
        return finished.stdout

    def __enter__(self):
        try:
            self.operate("deploy", CLONE / "sdk/typescript/test/workflows.ts")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        leaseflow("cluster", "down", "--dir", self.dir)


@pytest.fixture(scope="module", params=["sync", "async"])
def kind(request):
    return request.param


@pytest.fixture(scope="module")
def cluster(kind, tmp_path_factory):
    """One for each kind of client, since the last test leaves it harmed."""
    with Cluster(tmp_path_factory.mktemp(kind)) as cluster:
        yield cluster


class Waiting:
    """An `AsyncClient` whose calls are made on `loop`, and waited for."""

    def __init__(self, client, loop):
        self.client, self.loop = client, loop

    def __getattr__(self, name):
        return lambda *args, **options: self.wait(getattr(self.client, name)(*args, **options))

    def keys(self, prefix, **options):
        return self.collect(self.client.keys(prefix, **options))

    def entries(self, prefix, **options):
        return self.collect(self.client.entries(prefix, **options))

    def collect(self, listing):
        async def collect():
            return [each async for each in listing]

        return self.wait(collect())

    def events(self, topic, **options):
        return self.step_through(self.client.events(topic, **options))

    def changes(self, **options):
        return self.step_through(self.client.changes(**options))

    def history(self, key, **options):
        return self.step_through(self.client.history(key, **options))

    def watch(self, name, args):
        return self.step_through(self.client.watch(name, args))

    def step_through(self, items):
        async def finish(step):
            return await step

        try:
            while (item := self.wait(finish(anext(items, None)))) is not None:
                yield item
        finally:
            self.wait(finish(items.aclose()))

    def wait(self, call):
        return asyncio.run_coroutine_threadsafe(call, self.loop).result()


@pytest.fixture(scope="session")
def loop():
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


@pytest.fixture
def connect(kind, loop):
    clients = []

    def connect(urls, timeout_s=PATIENCE_S, **options):
        if kind == "sync":
            client = Client(urls, timeout_s=timeout_s, **options)
        else:
            client = Waiting(AsyncClient(urls, timeout_s=timeout_s, **options), loop)
        clients.append(client)
        return client

    yield connect
    for client in clients:
        client.close()


@pytest.fixture
def client(connect, cluster):
    return connect(cluster.urls)
