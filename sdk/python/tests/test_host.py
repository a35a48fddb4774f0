"""One URL whose name has several addresses."""

import asyncio
import os
import signal
import socket
from contextlib import suppress

import pytest
from conftest import Cluster

from leaseflow import AddressError


def test_a_name_is_followed_past_addresses_that_hang_or_are_dead_and_to_new_ones(
    tmp_path, connect, loop, monkeypatch
):
    async def copy(source, sink):
        with suppress(OSError):
            while data := await source.read(1 << 16):
                sink.write(data)
        sink.close()

    async def relay(client_says, client):
        worker_says, worker = await asyncio.open_connection("127.0.0.1", other_port)
        await asyncio.gather(copy(client_says, worker), copy(worker_says, client))

    def look_up(*_, **__):
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, 0)) for ip in ips]

    def pay(client):
        return client.run("increment", {"keys": ["paid"]})[0]

    with Cluster(tmp_path, is_secured=True) as cluster:
        port, other_port, _ = (int(url.rsplit(":", 1)[1]) for url in cluster.urls)
        token = cluster.operate("tokens", "create", "app", "--scopes", "run").strip()
        options = {"token": token, "ca_file": cluster.dir / "certs/ca.pem"}
        monkeypatch.setattr(socket, "getaddrinfo", look_up)

        # The certificate names this address, but not that name.
        ips = ["127.0.0.1"]
        with pytest.raises(AddressError, match="not valid for 'stranger.test'"):
            pay(connect(f"https://stranger.test:{port}", **options))
        assert connect(f"https://localhost.:{port}", **options).run("increment", {"keys": []}) == []

        ips = ["127.0.0.2", "127.0.0.3", "127.0.0.1"]
        url = f"https://localhost:{port}"
        clients = [connect(url, batching=index < 3, **options) for index in range(6)]
        with socket.create_server(("127.0.0.2", port)):
            assert [pay(client) for client in clients] == [1, 2, 3, 4, 5, 6]

        ips[0] = "127.0.0.4"
        starting = asyncio.start_server(relay, ips[0], port)
        later = asyncio.run_coroutine_threadsafe(starting, loop).result()
        os.kill(cluster.workers[0]["pid"], signal.SIGKILL)
        assert [pay(client) for client in clients] == [7, 8, 9, 10, 11, 12]
        loop.call_soon_threadsafe(later.close)
