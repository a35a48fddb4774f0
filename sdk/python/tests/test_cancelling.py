"""Cancelling a task ends its call, whenever it comes. No cluster is needed."""

import asyncio
from contextlib import suppress

from conftest import PATIENCE_S

from leaseflow import AsyncClient

BODIES = {
    b"GET": (404, b'{"status": "refused", "code": "not_found", "message": ""}'),
    b"POST": (200, b'{"events": []}'),
}
# Far more turns of the event loop than a connection and an answer take.
TURNS_MAX = 100


async def answer_once(reader, writer):
    """Passes for a worker with an empty topic. Each call needs a new connection."""
    with suppress(OSError, asyncio.IncompleteReadError):
        status, body = BODIES[(await reader.readuntil(b"\r\n\r\n")).split()[0]]
        head = f"HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {len(body)}\r\n\r\n"
        writer.write(head.encode() + body)
        await reader.read()
    writer.close()


def test_a_consumer_ends_in_whichever_turn_of_the_loop_it_is_cancelled():
    async def consume(client):
        async for _ in client.events("news"):
            pass

    async def main():
        server = await asyncio.start_server(answer_once, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        client, ignored = AsyncClient(url, timeout_s=PATIENCE_S), []
        await client.receive("news")
        for turns in range(TURNS_MAX):
            consumer = asyncio.create_task(consume(client))
            for _ in range(turns):
                await asyncio.sleep(0)
            consumer.cancel()
            for _ in range(TURNS_MAX):
                await asyncio.sleep(0)
            if not consumer.cancelled():
                ignored.append(turns)
            while consumer.cancel():
                await asyncio.sleep(0)
        server.close()
        return ignored

    assert asyncio.run(main()) == []
