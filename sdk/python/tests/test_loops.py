"""An event loop at a scripted worker, which is slow or turns acknowledgements away."""

import asyncio
import itertools
import json
import math
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from leaseflow import AsyncClient, RefusedError, UnknownError

LATE = {"status": "refused", "code": "timeout", "message": ""}
EVENTS = [{"id": "first", "value": 1}, {"id": "second", "value": 2}]


class Scripted(BaseHTTPRequestHandler):
    def do_GET(self, body=LATE):
        self.send_response_only(503 if body is LATE else 200)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_POST(self):
        worker, sent = self.server, json.loads(self.rfile.read(int(self.headers["content-length"])))
        if "receipt" in sent:
            self.do_GET({"status": "committed"})
        elif "ids" not in sent:
            # Events that were given up on are hidden from the next try.
            events = [] if worker.are_hidden else EVENTS
            worker.are_hidden = int(self.headers["leaseflow-timeout-ms"]) < worker.needs_ms
            self.do_GET(LATE if worker.are_hidden else {"events": events})
        elif worker.refusals:
            worker.refusals -= 1
            self.do_GET()
        else:
            worker.acknowledged.update(sent["ids"])
            self.do_GET({"status": "committed"})


@pytest.fixture
def worker():
    with ThreadingHTTPServer(("127.0.0.1", 0), Scripted) as server:
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.acknowledged, server.refusals, server.needs_ms, server.are_hidden = (
            set(),
            0,
            0,
            False,
        )
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("is_closed", [True, False])
def test_a_loop_that_breaks_as_its_program_ends_acknowledges_what_it_passed(worker, is_closed):
    async def main():
        client = AsyncClient(worker.url)
        async for event in client.events("mail"):
            if event.id == "second":
                break
        if is_closed:
            await client.close()

    asyncio.run(main())
    assert worker.acknowledged == {"first"}


def test_a_loop_receives_no_more_until_its_acknowledgement_is_through(connect, worker):
    # The pauses between so many outlast the timeout.
    worker.refusals, client = 10, connect(worker.url, timeout_s=0.3)
    client.receive("mail", timeout_s=60)
    events = client.events("mail")
    for _ in range(3):
        next(events)
    assert worker.acknowledged == {"first", "second"}
    events.close()


def test_a_receive_begins_with_the_patience_that_the_one_before_it_needed(connect, worker):
    worker.needs_ms, client = 1500, connect(worker.url)
    assert client.receive("mail") or client.receive("mail")


class Offering(AsyncClient):
    """Each receive gives one event again, and a new one."""

    numbers = itertools.count()

    async def _call_topic(self, topic, verb, body, timeout_s=None):
        if verb == "receive":
            return {"events": [{"id": id, "value": 1} for id in ("stuck", str(next(self.numbers)))]}
        if verb == "ack":
            await self.ack(topic, body["ids"])
        return {"status": "committed"}


def test_a_loop_goes_on_beside_an_acknowledgement_that_is_stuck():
    handled, acknowledged = [], set()

    class PartlyOut(Offering):
        async def ack(self, topic, ids):
            if "stuck" in ids and len(handled) < 40:
                raise UnknownError("timeout", "")
            acknowledged.update(ids)

    async def main():
        async for event in PartlyOut().events("mail"):
            if "stuck" in acknowledged:
                break
            handled.append(event.id)

    asyncio.run(asyncio.wait_for(main(), 60))
    assert sorted(handled) == sorted(acknowledged)


def test_a_loop_ends_when_an_acknowledgement_is_refused_for_good():
    class Forbidden(Offering):
        async def ack(self, topic, ids):
            raise RefusedError("forbidden", "")

    async def main():
        async for _ in Forbidden().events("mail"):
            pass

    with pytest.raises(RefusedError):
        asyncio.run(asyncio.wait_for(main(), 60))


def test_closing_sends_the_acknowledgements_of_all_loops_together():
    topics = set()

    class Waiting(Offering):
        async def ack(self, topic, ids):
            topics.add(topic)
            while len(topics) < 2:
                await asyncio.sleep(0.01)

    async def main():
        client = Waiting()
        loops = [client.events("mail"), client.events("post")]
        for events in loops * 2:
            await anext(events)
        await asyncio.wait_for(client.close(), 60)
        assert topics == {"mail", "post"}

    asyncio.run(main())


def test_a_history_with_no_timeout_is_read():
    class Archive(Scripted):
        def do_GET(self):
            super().do_GET({"lines": [{}], "next": None} if "history" in self.path else LATE)

    async def main(url):
        async with AsyncClient(url, timeout_s=math.inf) as client:
            return [line async for line in client.history("a")]

    with ThreadingHTTPServer(("127.0.0.1", 0), Archive) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        reading = main(f"http://127.0.0.1:{server.server_port}")
        assert asyncio.run(asyncio.wait_for(reading, 60)) == [{}]
        server.shutdown()
