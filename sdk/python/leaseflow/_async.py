"""The asyncio client: the calls that a program makes."""

import asyncio
import json
import os
import re
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Coroutine, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import urlencode

from ._acks import Acks, leasing
from ._answers import (
    AbortedError,
    AddressError,
    Event,
    LeaseflowError,
    Outcome,
    RefusedError,
    outcome_of,
)
from ._events import EVENTS_MAX, InHand, Reader, events_of
from ._feed import Feed
from ._frames import Body, Operation
from ._host import Host
from ._http import Request, target
from ._iterators import AsyncEvents
from ._json import to_json
from ._token_file import TokenFile
from ._trust import Trust
from ._worker import Address, Worker
from ._workers import Workers, will_pass

URL_DEFAULT = "http://127.0.0.1:7400"
TIMEOUT_S_DEFAULT = 10.0
PAGE_KEYS = 1000
EVENTS_MAX_DEFAULT = 100
LEASE_S_DEFAULT = 30.0
# Within the time that a worker is given to answer.
RECEIVE_WAIT_S = 0.5
# How long each request of a watch waits, and so how long a frozen worker goes unnoticed.
WATCH_WAIT_S = 10.0
VISIBLE_ASCII = re.compile("[!-~]+")
# Any other is left out, since tracing is no reason to fail a call.
TRACEPARENT = re.compile("[!-~]{1,256}")

T = TypeVar("T")
Urls = str | Iterable[str] | None
File = str | os.PathLike[str] | None


@dataclass
class Listing:
    """What is left of a listing. It is over once `limit` is 0."""

    prefix: str
    start: str | None
    reverse: bool
    limit: int | None
    values: bool = False
    page_keys: int = PAGE_KEYS


class AsyncClient:
    """`Client`, for the tasks of one event loop.

    Cancelling a task does not cancel its workflow. To be able to ask what became
    of that, give it an id.
    """

    def __init__(
        self,
        urls: Urls = None,
        *,
        token: str | None = None,
        token_file: File = None,
        ca_file: File = None,
        timeout_s: float = TIMEOUT_S_DEFAULT,
        batching: bool = True,
    ) -> None:
        if urls is None:
            urls = os.environ.get("LEASEFLOW_URL") or URL_DEFAULT
        if not token and not token_file:
            token, token_file = map(os.environ.get, ["LEASEFLOW_TOKEN", "LEASEFLOW_TOKEN_FILE"])
        if token and token_file:
            raise ValueError("give a token or a token file, and not both")
        # HTTP's own complaint would print the token.
        if token and not VISIBLE_ASCII.fullmatch(token):
            raise ValueError("a token is made of visible ASCII characters, with no line break")
        listed = urls.split(",") if isinstance(urls, str) else urls
        addresses = [Address.of(url.strip()) for url in listed]
        if not addresses:
            raise AddressError("bad_address", "no worker's URL was given")
        tls = None
        if any(address.scheme == "https" for address in addresses):
            ca_file = ca_file or os.environ.get("LEASEFLOW_CA") or None
            tls = Trust(ca_file)
        credential = TokenFile(token_file) if token_file else token
        self._settings = [(address, credential, tls, batching) for address in addresses]
        self._workers: Workers
        self._loop: asyncio.AbstractEventLoop | None = None
        self._timeout_s = timeout_s
        self._acks = Acks(self._call_topic)

    async def run(
        self,
        name: str,
        args: Any = None,
        *,
        id: str | None = None,
        first_sent_ms: int | None = None,
        traceparent: str | None = None,
        timeout_s: float | None = None,
    ) -> Any:
        """Runs a workflow at most once for `id`, and gives its result once it has committed.

        Otherwise it raises `AbortedError`, `RefusedError` or `UnknownError`.
        With `id`, a cluster with an id window needs `first_sent_ms`, the same on every retry.
        """
        is_new_id = id is None
        if id is None:
            id = os.urandom(16).hex()
            # Only here: with a new time, an id window would take a caller's old id for a new one.
            first_sent_ms = first_sent_ms or time.time_ns() // 1_000_000
        elif not VISIBLE_ASCII.fullmatch(_checked("an id", id)):
            raise RefusedError("bad_request", "an id must be made of visible ASCII characters")
        traceparent = traceparent if traceparent and TRACEPARENT.fullmatch(traceparent) else None
        run = Operation(
            "run", name, id, first_sent_ms or None, to_json(args), traceparent, "", is_new_id
        )
        body = await self._settle(run, timeout_s)
        if body["status"] == "aborted":
            raise AbortedError(body["code"], body["message"], id)
        return body["result"]

    async def watch(self, name: str, args: Any = None) -> AsyncGenerator[Any, None]:
        """A query's result now, and again whenever it has changed, through any outage.

        It may skip results, and never goes back. It raises `AbortedError` or `RefusedError`.
        """
        watch = watch_of(name, args)
        while True:
            result, watch = await self._next_result(watch)
            yield result

    async def get(self, key: str, default: Any = None, *, timeout_s: float | None = None) -> Any:
        """A key's value, or `default`. The read is strictly serializable."""
        return (await self._settle(Operation("get", key), timeout_s)).get("value", default)

    async def keys(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
        timeout_s: float | None = None,
    ) -> AsyncIterator[str]:
        """The keys that begin with `prefix`, in order. The timeout is for each page."""
        listing = Listing(prefix, start, reverse, limit)
        while listing.limit != 0:
            for key in await self._page(listing, timeout_s):
                yield key

    async def entries(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
        timeout_s: float | None = None,
    ) -> AsyncIterator[tuple[str, Any]]:
        """Like `keys`, with each one's value."""
        listing = Listing(prefix, start, reverse, limit, values=True)
        while listing.limit != 0:
            for entry in await self._page(listing, timeout_s):
                yield entry

    async def outcome(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome | None:
        """An id's outcome, or `None` if it has none yet.

        With `first_sent_ms`, an id that may have been forgotten is refused as `id_expired`.
        """
        body = await self._settle(Operation("outcome", id, id, first_sent_ms or None), timeout_s)
        return outcome_of(body) if "status" in body else None

    async def cancel(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome:
        """Aborts an id for good unless it has an outcome, and gives the outcome either way.

        A cluster with an id window needs `first_sent_ms`.
        """
        cancel = Operation("cancel", id, id, first_sent_ms or None)
        return outcome_of(await self._settle(cancel, timeout_s))

    async def changes(
        self,
        *,
        after: str | None = None,
        since_ms: int | None = None,
        until_ms: int | None = None,
        prefix: str = "",
        share: str | None = None,
        follow: bool = False,
        timeout_s: float | None = None,
    ) -> AsyncGenerator[dict[str, Any], None]:
        """Each line of the change feed, once and in order. At a gap it raises `GapError`.

        Unless it follows, it ends at a cut that has every commit acknowledged before it began.
        """
        query = {"after": after, "prefix": prefix, "share": share} | times_of(since_ms, until_ms)
        feed = self._feed(query, follow, timeout_s)
        try:
            while lines := await feed.next():
                for line in lines:
                    yield line
        finally:
            await feed.close()

    async def history(
        self,
        key: str,
        *,
        since_ms: int | None = None,
        until_ms: int | None = None,
        timeout_s: float | None = None,
    ) -> AsyncIterator[dict[str, Any]]:
        """Each line of one key's history, oldest first. With neither time, it is the last day.

        A line with "gap" says that changes may be missing. The timeout is for each page.
        """
        query = {"name": key} | times_of(since_ms, until_ms)
        while True:
            page = await self._history_page(query, timeout_s)
            for line in page["lines"]:
                yield line
            if page["next"] is None:
                return
            query["after"] = page["next"]

    def events(
        self, topic: str, *, max: int = EVENTS_MAX, lease_s: float = LEASE_S_DEFAULT
    ) -> AsyncGenerator[Event, None]:
        """A topic's events, as they come, through any outage.

        One is acknowledged only if the loop goes on to the next, so after `break` or an
        exception it is offered again. `lease_s` is how long one event may take. The loop takes
        about a second's work at once, and never more than `max`.
        """
        return AsyncEvents(self._loop_over(topic, max, lease_s))

    async def _loop_over(
        self, topic: str, max: int, lease_s: float
    ) -> AsyncGenerator[InHand, None]:
        reader = self._reader(topic, max, lease_s)
        try:
            while True:
                while in_hand := reader.take():
                    yield in_hand
                    if reader.resume():
                        await reader.hurry()
                await outlast(reader.refill())
        finally:
            await outlast(reader.close())

    async def receive(
        self,
        topic: str,
        *,
        max: int = EVENTS_MAX_DEFAULT,
        lease_s: float = LEASE_S_DEFAULT,
        timeout_s: float | None = None,
    ) -> list[Event]:
        """Leases some events. If there are none, it first waits for up to half a second."""
        return events_of(await self._receive(topic, max, lease_s, timeout_s))

    async def lease(
        self, topic: str, events: Iterable[Event], lease_s: float, *, timeout_s: float | None = None
    ) -> list[str]:
        """Makes the leases of events that were received end `lease_s` from now.

        Gives the ids of those that are lost, as to another consumer.
        """
        body = leasing(events, round(lease_s * 1000))
        return list((await self._call_topic(topic, "lease", body, timeout_s))["lost"])

    async def ack(self, topic: str, ids: Iterable[str], *, timeout_s: float | None = None) -> None:
        """Removes events for good. A repeat or an unknown id is no error."""
        await self._call_topic(topic, "ack", {"ids": listed_ids(ids)}, timeout_s)

    async def close(self) -> None:
        """Closes the connections. Another call would open them again."""
        await self._acks.send_all()
        for host in self._own_workers().all:
            host.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _feed(self, query: dict[str, str | None], follow: bool, timeout_s: float | None) -> Feed:
        given = {name: _checked(name, it) for name, it in query.items() if it is not None}
        return Feed(
            self._settle, given, follow, self._timeout_s if timeout_s is None else timeout_s
        )

    async def _history_page(self, query: dict[str, str], timeout_s: float | None) -> Body:
        _checked("a key", query["name"])
        path = f"/v1/by-name/history?{urlencode(query)}&limit={PAGE_KEYS}"
        return await self._settle(Request("GET", path, {}, reads="lines"), timeout_s)

    def _reader(self, topic: str, max: int, lease_s: float) -> Reader:
        return Reader(self._acks, self._receive, topic, max, lease_s)

    async def _receive(
        self, topic: str, max: int, lease_s: float, timeout_s: float | None = None
    ) -> Body:
        ask = {"max": max, "leaseMs": round(lease_s * 1000), "waitMs": round(RECEIVE_WAIT_S * 1000)}
        return await self._call_topic(topic, "receive", ask, timeout_s)

    async def _call_topic(
        self, topic: str, verb: str, body: Body, timeout_s: float | None = None
    ) -> Body:
        return await self._settle(_to_topic(topic, verb, body), timeout_s)

    async def _next_result(self, watch: Operation) -> tuple[Any, Operation]:
        """Waits for one that `watch` has not seen. Also gives the watch that has."""
        while True:
            answer = await outlast(self._poll(watch)) or {"digest": watch.seen}
            if answer.get("status") == "aborted":
                raise AbortedError(answer["code"], answer["message"])
            if answer["digest"] != watch.seen:
                return answer["result"], watch._replace(seen=answer["digest"])

    async def _poll(self, watch: Operation) -> Body:
        answer = await self._settle(watch, WATCH_WAIT_S)
        # A frame has the body as its value.
        body: Body = answer.get("value", answer)
        return body

    async def _page(self, listing: Listing, timeout_s: float | None) -> list[Any]:
        """Takes the next keys, or keys and values, off the front of `listing`."""
        prefix = _checked("a prefix", listing.prefix)
        limit = min(listing.limit or listing.page_keys, listing.page_keys)
        query = {"prefix": prefix, "limit": limit}
        query |= {} if listing.start is None else {"start": _checked("start", listing.start)}
        query |= {"reverse": "true"} if listing.reverse else {}
        query |= {"values": "true"} if listing.values else {}
        request = Request("GET", f"/v1/keys?{urlencode(query)}", {}, reads="keys")
        page = await self._settle(request, timeout_s)
        listing.start, listing.page_keys = page["next"], page.get("nextLimit", PAGE_KEYS)
        if listing.start is None:
            listing.limit = 0
        elif listing.limit:
            listing.limit -= len(page["keys"])
        return list(zip(page["keys"], page["values"]) if listing.values else page["keys"])

    def _settle(self, request: Operation | Request, timeout_s: float | None) -> Awaitable[Body]:
        if isinstance(request, Operation):
            _checked("a workflow's name, a key or an id", request.subject)
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        return self._own_workers().settle(request, timeout_s)

    def _own_workers(self) -> Workers:
        """Connections belong to one event loop. So another, as after a fork, starts afresh."""
        if self._loop is not (loop := asyncio.get_running_loop()):
            former = iter(self._workers.all if self._loop else [])
            hosts = [Host(Worker(*each), next(former, None)) for each in self._settings]
            cluster = self._workers.home.cluster if self._loop else ""
            self._loop, self._workers = loop, Workers(hosts, cluster)
        return self._workers


async def outlast(call: Coroutine[Any, Any, T]) -> T | None:
    """Pauses and gives `None` after an error that will pass."""
    try:
        return await call
    except LeaseflowError as error:
        if not will_pass(error):
            raise
    await asyncio.sleep(RECEIVE_WAIT_S)
    return None


def times_of(since_ms: int | None, until_ms: int | None) -> dict[str, str]:
    times = {"since_unix_ms": since_ms, "until_unix_ms": until_ms}
    return {name: str(int(it)) for name, it in times.items() if it is not None}


def watch_of(name: str, args: Any) -> Operation:
    return Operation("watch", name, args=to_json(args))


def listed_ids(ids: Iterable[str]) -> list[str]:
    """An id or a dict is iterable too, and each letter or key would pass for an unknown id."""
    if isinstance(ids, (str, bytes, Mapping)):
        raise RefusedError("bad_request", "ids must be a list; for one event, pass [event.id]")
    return list(ids)


def _checked(what: str, name: object) -> str:
    if not isinstance(name, str):
        raise RefusedError("bad_request", f"{what} must be a string, and not {name!r}")
    return name


def _to_topic(topic: str, verb: str, body: Body) -> Request:
    path = target("topics", _checked("a topic", topic), f"/{verb}")
    headers, reads = {"content-type": "application/json"}, "events" if verb == "receive" else None
    return Request("POST", path, headers, json.dumps(body).encode(), reads)
