"""Many calls that start together."""

import asyncio

import pytest
from conftest import PATIENCE_S, Cluster

from leaseflow import AsyncClient, RefusedError
from leaseflow._worker import Worker


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("crowds")) as cluster:
        yield cluster


@pytest.mark.parametrize(("batching", "count", "bound"), [(True, 20_000, 4096), (False, 2000, 256)])
def test_calls_that_start_together_take_turns(cluster, monkeypatch, batching, count, bound):
    attempt, in_flight = Worker.attempt, [0]

    async def counted(*args):
        in_flight.append(in_flight[-1] + 1)
        try:
            return await attempt(*args)
        finally:
            in_flight.append(in_flight[-1] - 1)

    async def main():
        async with AsyncClient(cluster.urls, timeout_s=PATIENCE_S, batching=batching) as client:
            keys = (f"{batching}:{number}" for number in range(count))
            return await asyncio.gather(*(client.run("increment", {"keys": [k]}) for k in keys))

    monkeypatch.setattr(Worker, "attempt", counted)
    assert asyncio.run(main()) == [[1]] * count
    assert max(in_flight) <= bound


def test_a_call_that_never_had_its_turn_is_refused_and_leaves_no_trace(cluster, monkeypatch):
    async def stuck(*_):
        await asyncio.Event().wait()

    async def main():
        async with AsyncClient(cluster.urls, timeout_s=PATIENCE_S) as client:
            with monkeypatch.context() as patch:
                patch.setattr(Worker, "attempt", stuck)
                crowd = [asyncio.create_task(client.get("key")) for _ in range(1000)]
                await asyncio.sleep(0)
                with pytest.raises(RefusedError, match="behind this client's other calls"):
                    await client.run("increment", {"keys": ["late"]}, timeout_s=0.01)
                for call in crowd:
                    call.cancel()
                await asyncio.wait(crowd)
            return await client.run("increment", {"keys": ["late"]})

    assert asyncio.run(main()) == [1]
