"""The blocking client: follows plans on sockets."""

import socket
import time
from collections.abc import Generator, Iterable, Iterator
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


class Client:
    """A client of a whole cluster. Make one in each process, and share it between threads.

    `urls`, `token` and `ca_file` default to LEASEFLOW_URL, LEASEFLOW_TOKEN and
    LEASEFLOW_CA. `timeout_s` bounds each call, retries included.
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
        self._pools = {worker: Pool[socket.socket]() for worker in self._calls.workers.all}

    def run(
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
        return self._follow(self._calls.run(name, args, id, first_sent_ms, timeout_s))

    def get(self, key: str, default: Any = None, *, timeout_s: float | None = None) -> Any:
        """A key's value, or `default`. The read is strictly serializable."""
        return self._follow(self._calls.get(key, default, timeout_s))

    def keys(self, prefix: str = "", *, timeout_s: float | None = None) -> Iterator[str]:
        """The keys that begin with `prefix`, in order. The timeout is for each page."""
        start: str | None = ""
        while start is not None:
            keys, start = self._follow(self._calls.page(prefix, start, timeout_s))
            yield from keys

    def outcome(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome | None:
        """An id's outcome, or `None` if it has none yet.

        With `first_sent_ms`, an id that may have been forgotten is refused as `id_expired`.
        """
        return self._follow(self._calls.outcome(id, first_sent_ms, timeout_s))

    def cancel(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome:
        """Aborts an id for good unless it has an outcome, and gives the outcome either way.

        A cluster with an id window needs `first_sent_ms`.
        """
        return self._follow(self._calls.cancel(id, first_sent_ms, timeout_s))

    def events(
        self, topic: str, *, max: int = EVENTS_MAX_DEFAULT, lease_s: float = LEASE_S_DEFAULT
    ) -> Generator[Event, None, None]:
        """A topic's events, as they come, through any outage.

        One is acknowledged only if the loop goes on to the next, so after `break` or an
        exception it is offered again.
        """
        while True:
            done: list[str] = []
            try:
                receiving = outlast(self._calls.receive(topic, max, lease_s, None))
                for event in self._follow(receiving) or []:
                    yield event
                    done.append(event.id)
            finally:
                # If this is lost, they are only offered again.
                if done:
                    self._follow(outlast(self._calls.ack(topic, done, None)))

    def receive(
        self,
        topic: str,
        *,
        max: int = EVENTS_MAX_DEFAULT,
        lease_s: float = LEASE_S_DEFAULT,
        timeout_s: float | None = None,
    ) -> list[Event]:
        """Leases some events. If there are none, it first waits for up to half a second."""
        return self._follow(self._calls.receive(topic, max, lease_s, timeout_s))

    def ack(self, topic: str, ids: Iterable[str], *, timeout_s: float | None = None) -> None:
        """Removes events for good. A repeat or an unknown id is no error."""
        self._follow(self._calls.ack(topic, ids, timeout_s))

    def close(self) -> None:
        """Closes the idle connections."""
        for pool in self._pools.values():
            pool.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _follow(self, plan: Plan[T]) -> T:
        reply: Body | OSError | None = None
        while True:
            try:
                step = plan.send(reply)
            except StopIteration as end:
                result: T = end.value
                return result
            if not isinstance(step, Exchange):
                time.sleep(step)
                continue
            try:
                reply = self._exchange(step)
            except OSError as error:
                reply = error

    def _exchange(self, exchange: Exchange) -> Body:
        pool = self._pools[exchange.worker]
        link = pool.take() or self._connect(exchange)
        try:
            link.settimeout(exchange.remaining_s())
            link.sendall(exchange.sending)
            body = None
            while body is None:
                link.settimeout(exchange.remaining_s())
                body = exchange.receive(link.recv(READ_BYTES))
            return body
        finally:
            pool.give_back(link, exchange)

    def _connect(self, exchange: Exchange) -> socket.socket:
        worker, tls = exchange.worker, self._calls.tls
        link = socket.create_connection((worker.host, worker.port), exchange.remaining_s())
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        if tls and worker.is_secure:
            return tls.wrap_socket(link, server_hostname=worker.host)
        return link
