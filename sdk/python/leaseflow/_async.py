"""The asyncio client: follows plans on streams."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Iterable
from dataclasses import dataclass
from typing import Any

from ._answers import Event, Outcome
from ._calls import (
    EVENTS_MAX_DEFAULT,
    LEASE_S_DEFAULT,
    TIMEOUT_S_DEFAULT,
    Calls,
    File,
    Urls,
    outlast,
)
from ._http import READ_BYTES, Body, Exchange, Pool
from ._workers import Plan, T


@dataclass
class Link:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def close(self) -> None:
        # A polite close would wait for a worker that may be paused.
        self.writer.transport.abort()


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
        ca_file: File = None,
        timeout_s: float = TIMEOUT_S_DEFAULT,
    ) -> None:
        self._calls = Calls(urls, token, ca_file, timeout_s)
        self._pools = {worker: Pool[Link]() for worker in self._calls.workers.all}

    async def run(
        self,
        name: str,
        args: Any = None,
        *,
        id: str | None = None,
        first_sent_ms: int | None = None,
        timeout_s: float | None = None,
    ) -> Any:
        """Runs a workflow at most once for `id`, and gives its result once it has committed.

        Otherwise it raises `AbortedError`, `RefusedError` or `UnknownError`.
        """
        return await self._follow(self._calls.run(name, args, id, first_sent_ms, timeout_s))

    async def get(self, key: str, default: Any = None, *, timeout_s: float | None = None) -> Any:
        """A key's value, or `default`. The read is strictly serializable."""
        return await self._follow(self._calls.get(key, default, timeout_s))

    async def keys(self, prefix: str = "", *, timeout_s: float | None = None) -> AsyncIterator[str]:
        """The keys that begin with `prefix`, in order. The timeout is for each page."""
        start: str | None = ""
        while start is not None:
            keys, start = await self._follow(self._calls.page(prefix, start, timeout_s))
            for key in keys:
                yield key

    async def outcome(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome | None:
        """An id's outcome, or `None` if it has none yet.

        With `first_sent_ms`, an id that may have been forgotten is refused as `id_expired`.
        """
        return await self._follow(self._calls.outcome(id, first_sent_ms, timeout_s))

    async def cancel(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome:
        """Aborts an id for good unless it has an outcome, and gives the outcome either way.

        A cluster with an id window needs `first_sent_ms`.
        """
        return await self._follow(self._calls.cancel(id, first_sent_ms, timeout_s))

    async def events(
        self, topic: str, *, max: int = EVENTS_MAX_DEFAULT, lease_s: float = LEASE_S_DEFAULT
    ) -> AsyncGenerator[Event, None]:
        """A topic's events, as they come, through any outage.

        One is acknowledged only if the loop goes on to the next, so after `break` or an
        exception it is offered again.
        """
        while True:
            done: list[str] = []
            try:
                receiving = outlast(self._calls.receive(topic, max, lease_s, None))
                for event in await self._follow(receiving) or []:
                    yield event
                    done.append(event.id)
            finally:
                # If this is lost, they are only offered again.
                if done:
                    await self._follow(outlast(self._calls.ack(topic, done, None)))

    async def receive(
        self,
        topic: str,
        *,
        max: int = EVENTS_MAX_DEFAULT,
        lease_s: float = LEASE_S_DEFAULT,
        timeout_s: float | None = None,
    ) -> list[Event]:
        """Leases some events. If there are none, it first waits for up to half a second."""
        return await self._follow(self._calls.receive(topic, max, lease_s, timeout_s))

    async def ack(self, topic: str, ids: Iterable[str], *, timeout_s: float | None = None) -> None:
        """Removes events for good. A repeat or an unknown id is no error."""
        await self._follow(self._calls.ack(topic, ids, timeout_s))

    async def close(self) -> None:
        """Closes the idle connections."""
        for pool in self._pools.values():
            pool.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _follow(self, plan: Plan[T]) -> T:
        reply: Body | OSError | None = None
        while True:
            try:
                step = plan.send(reply)
            except StopIteration as end:
                result: T = end.value
                return result
            if not isinstance(step, Exchange):
                await asyncio.sleep(step)
                continue
            try:
                remaining_s = step.remaining_s()
                reply = await asyncio.wait_for(self._exchange(step), remaining_s)
            # Before Python 3.11 this is not an OSError.
            except asyncio.TimeoutError:
                reply = TimeoutError()
            except OSError as error:
                reply = error

    async def _exchange(self, exchange: Exchange) -> Body:
        worker = exchange.worker
        pool, tls = self._pools[worker], self._calls.tls if worker.is_secure else None
        link = pool.take() or Link(
            *await asyncio.open_connection(worker.host, worker.port, ssl=tls)
        )
        try:
            link.writer.write(exchange.sending)
            body = None
            while body is None:
                body = exchange.receive(await link.reader.read(READ_BYTES))
            return body
        finally:
            pool.give_back(link, exchange)
