"""A loop acknowledges an event only if its handler has finished with it. No cluster is needed."""

import asyncio
import os
import subprocess
import sys
from contextlib import aclosing, closing, suppress
from pathlib import Path

import pytest
from conftest import PATIENCE_S

from leaseflow import AsyncClient, Client, UnknownError


class Topic(AsyncClient):
    """Each receive gives three new events. It notes what it is told of each."""

    def __init__(self):
        super().__init__()
        self.given, self.told = 0, {"ack": set(), "lease": set(), "release": set()}

    async def _call_topic(self, topic, verb, body, timeout_s=None):
        if verb == "receive":
            self.given += 3
            ids = [f"{os.getpid()}/{it}" for it in range(self.given - 3, self.given)]
            return {"events": [{"id": id, "value": 1} for id in ids], "receipt": 1}
        self.told[verb].update(body.get("ids") or [it["id"] for it in body["events"]])
        return {"status": "committed"}


def blocking(topic):
    client = Client()
    client._client = topic
    return client


@pytest.mark.parametrize("is_put_off", [False, True])
def test_a_loop_that_is_entered_again_leaves_the_event_that_failed(kind, is_put_off):
    topic, seen = Topic(), []

    def handle(event):
        seen.append(event.id)
        if len(seen) == 2 and is_put_off:
            event.retry_in(60)
        if len(seen) % 2 == 0:
            raise ConnectionError

    async def supervise():
        async with aclosing(topic.events("mail")) as events:
            for _ in range(2):
                with suppress(ConnectionError):
                    async for event in events:
                        handle(event)

    if kind == "async":
        asyncio.run(supervise())
    else:
        with closing(blocking(topic).events("mail")) as events:
            for _ in range(2):
                with suppress(ConnectionError):
                    for event in events:
                        handle(event)
    assert topic.told["ack"] == {seen[0], seen[2]}
    assert topic.told["lease"] == ({seen[1]} if is_put_off else set())


def test_a_task_does_not_acknowledge_the_event_that_another_has_in_hand():
    async def main():
        async with aclosing(topic.events("mail")) as events:
            slow, quick = aiter(events), aiter(events)
            await anext(slow)
            finished = await anext(quick)
            await anext(quick)
        assert topic.told["ack"] == {finished.id}

    topic = Topic()
    asyncio.run(main())


def test_an_event_that_was_put_off_is_not_acknowledged_after_its_client_is_closed(kind):
    async def main():
        async with aclosing(topic.events("mail")) as events:
            (event := await anext(events)).retry_in(60)
            await topic.close()
            await anext(events)
        return event

    topic = Topic()
    if kind == "async":
        event = asyncio.run(main())
    else:
        client = blocking(topic)
        with closing(client.events("mail")) as events:
            (event := next(events)).retry_in(60)
            client.close()
            next(events)
    assert (topic.told["ack"], topic.told["lease"]) == (set(), {event.id})


def fork_in_a_handler(step):
    topic = Topic()
    client = blocking(topic)
    events = client.events("mail")
    event = next(events)
    if child := os.fork():
        assert os.waitpid(child, 0)[1] == 0
        return
    if step == "retries":
        with pytest.raises(TypeError):
            event.retry_in(1)
    elif step == "goes on":
        assert all(next(events).id.startswith(f"{os.getpid()}/") for _ in range(4))
    (client if step == "closes" else events).close()
    told = set().union(*topic.told.values())
    assert all(id.startswith(f"{os.getpid()}/") for id in told), topic.told


@pytest.mark.parametrize("step", ["closes", "leaves", "retries", "goes on"])
def test_a_forked_child_leaves_its_parents_events_alone(step):
    script = f"import test_acknowledging as it; it.fork_in_a_handler({step!r})"
    tests = Path(__file__).parent
    env = os.environ | {"PYTHONPATH": os.pathsep.join([str(tests), str(tests.parent)])}
    subprocess.run([sys.executable, "-B", "-c", script], env=env, timeout=PATIENCE_S, check=True)


@pytest.mark.parametrize("doubted", ["receive", "ack"])
def test_a_loop_outlasts_an_unknown_call_whatever_its_code(doubted):
    class InDoubt(Topic):
        has_failed = False

        async def _call_topic(self, topic, verb, body, timeout_s=None):
            if verb == doubted and not self.has_failed:
                self.has_failed = True
                raise UnknownError("unauthenticated", "")
            return await super()._call_topic(topic, verb, body)

    async def main():
        topic = InDoubt()
        async with aclosing(topic.events("mail")) as events:
            first = await anext(events)
            while first.id not in topic.told["ack"]:
                await anext(events)

    asyncio.run(asyncio.wait_for(main(), PATIENCE_S))
