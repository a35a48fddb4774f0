"""Loops that share a topic, and whose events take long."""

import asyncio
import pickle
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from leaseflow import AsyncClient, Client, RefusedError

LOOPS = 4


def blocking(urls, topic, pay, **options):
    with Client(urls) as client:
        for event in client.events(topic, **options):
            if pay(event):
                return


def blocking_asyncio(urls, topic, pay, **options):
    """Its handler holds up the client's own event loop."""

    async def main():
        async for event in AsyncClient(urls).events(topic, **options):
            if pay(event):
                return

    asyncio.run(main())


def share(cluster, consume, pauses_s, **options):
    """Gives the events that each loop has paid. An event's value is how long that takes."""
    topic, paid = uuid.uuid4().hex, [[] for _ in range(LOOPS)]

    def run(own):
        def pay(event):
            if event.value is not None:
                own.append(event)
                time.sleep(event.value)
            return event.value is None

        consume(cluster.urls, topic, pay, **options)

    with Client(cluster.urls, timeout_s=60) as client, ThreadPoolExecutor(LOOPS) as pool:
        loops = [pool.submit(run, own) for own in paid]
        client.run("announce", {"topic": topic, "values": pauses_s})
        while len({it.id for own in paid for it in own}) < len(pauses_s):
            assert not any(loop.done() for loop in loops), [loop.result(0) for loop in loops]
            time.sleep(0.05)
        client.run("announce", {"topic": topic, "values": [None] * LOOPS})
    for loop in loops:
        loop.result()
    return paid


@pytest.mark.parametrize("consume", [blocking, blocking_asyncio])
def test_four_default_loops_share_100_slow_payouts_and_make_each_once(cluster, consume):
    counts = [len(own) for own in share(cluster, consume, [0.5] * 100)]
    assert sum(counts) == 100 and min(counts) >= 10


@pytest.mark.parametrize("consume", [blocking, blocking_asyncio])
def test_loops_share_events_that_turn_slow_and_count_no_attempt_for_that(cluster, consume):
    paid = share(cluster, consume, [0] * 200 + [0.4] * 56, lease_s=4)
    assert [event.attempt for own in paid for event in own] == [1] * 256
    assert all(any(event.value for event in own) for own in paid)


def test_an_event_that_is_put_off_comes_again_after_its_delay(client):
    topic, began = uuid.uuid4().hex, time.monotonic()
    traceparent = f"00-{'a' * 32}-{'b' * 16}-01"
    client.run("announce", {"topic": topic, "values": [1, 2]}, traceparent=traceparent)
    with closing(client.events(topic, lease_s=3600)) as events:
        first = next(events)
        assert first.traceparent == traceparent
        assert abs(first.emitted_at_ms / 1000 - time.time()) < 600
        assert pickle.loads(pickle.dumps(first)) == first
        with pytest.raises(RefusedError):
            first.retry_in(-1)
        first.retry_in(3)
        rest = [next(events), next(events)]
        with pytest.raises(TypeError):
            first.retry_in(3)
    assert sorted((it.value, it.attempt) for it in rest) == [(1, 2), (2, 1)]
    assert time.monotonic() - began > 2.7
    assert client.lease(topic, [first], 0) == [first.id]
    assert client.lease(topic, rest[1:], 0) == []
