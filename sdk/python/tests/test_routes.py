import asyncio
from types import SimpleNamespace

from leaseflow import _host
from leaseflow._frames import Advice
from leaseflow._routes import Routes
from leaseflow._worker import Address, Worker


def host_at(url):
    return _host.Host(Worker(Address.of(url), None, None, True))


def follow(routes, url):
    """The address that a run goes to after this advice."""
    routes.learn(Advice("pay", "city", "oslo", url, 9))
    route = routes.choose(SimpleNamespace(subject="pay", args='{"city":"oslo"}'))
    return route and route.worker.ip


def test_advice_with_no_url_retracts_a_route(monkeypatch):
    monkeypatch.setattr(Worker, "is_connected", lambda _: True)
    routes = Routes([host_at("http://127.0.0.1:1")])
    chosen = [follow(routes, url) for url in ["http://127.0.0.1:1", "stranger", ""]]
    assert chosen == ["127.0.0.1", "127.0.0.1", None]


def test_advice_counts_only_for_the_addresses_that_a_name_had_at_its_last_lookup(monkeypatch):
    now, ips = 0, ["127.0.0.2", "::1"]
    monkeypatch.setattr(Worker, "is_connected", lambda _: True)
    monkeypatch.setattr(_host, "monotonic", lambda: now)
    monkeypatch.setattr(_host, "_addresses_of", lambda _: asyncio.sleep(0, ips))
    host = host_at("https://workers.test:1")

    async def follow_each(*urls):
        host.pick(0)
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        return [follow(Routes([host]), url) for url in urls]

    old, added = "https://127.0.0.2:1", "https://127.0.0.3:1"
    assert asyncio.run(follow_each(old, "https://[::1]:1/")) == ips
    ips = ["127.0.0.3"]
    strangers = added, "https://127.0.0.2:2", "http://127.0.0.2:1"
    assert asyncio.run(follow_each(*strangers)) == [None] * 3
    now += 10
    assert asyncio.run(follow_each(old, added)) == [None, "127.0.0.3"]
