"""The blocking client: an `AsyncClient` on one thread, which all the process's clients share.

That is how the calls of many threads come to travel together.
"""

from collections.abc import Generator, Iterable, Iterator
from typing import Any

from ._answers import Event, Outcome
from ._async import (
    EVENTS_MAX_DEFAULT,
    LEASE_S_DEFAULT,
    TIMEOUT_S_DEFAULT,
    AsyncClient,
    File,
    Listing,
    Urls,
    listed_ids,
    outlast,
    times_of,
    watch_of,
)
from ._events import EVENTS_MAX, InHand
from ._iterators import Events
from ._loop import own_thread


class Client:
    """A client of a whole cluster. Make one in each process, and share it between threads.

    `urls`, `token` and `ca_file` default to LEASEFLOW_URL, LEASEFLOW_TOKEN and
    LEASEFLOW_CA. `timeout_s` bounds each call, retries included. Without `batching`, each
    call is one plain HTTP request.

    `token_file`, or LEASEFLOW_TOKEN_FILE, takes the place of `token`. It has a token, or an
    issuer's JWT to exchange for one, and is read again when it changes.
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
        self._client = AsyncClient(
            urls,
            token=token,
            token_file=token_file,
            ca_file=ca_file,
            timeout_s=timeout_s,
            batching=batching,
        )

    def run(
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
        return own_thread().wait(
            self._client.run(
                name,
                args,
                id=id,
                first_sent_ms=first_sent_ms,
                traceparent=traceparent,
                timeout_s=timeout_s,
            )
        )

    def watch(self, name: str, args: Any = None) -> Generator[Any, None, None]:
        """A query's result now, and again whenever it has changed, through any outage.

        It may skip results, and never goes back. It raises `AbortedError` or `RefusedError`.
        """
        watch = watch_of(name, args)
        while True:
            result, watch = own_thread().wait(self._client._next_result(watch))
            yield result

    def get(self, key: str, default: Any = None, *, timeout_s: float | None = None) -> Any:
        """A key's value, or `default`. The read is strictly serializable."""
        return own_thread().wait(self._client.get(key, default, timeout_s=timeout_s))

    def keys(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
        timeout_s: float | None = None,
    ) -> Iterator[str]:
        """The keys that begin with `prefix`, in order. The timeout is for each page."""
        return self._list(Listing(prefix, start, reverse, limit), timeout_s)

    def entries(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
        timeout_s: float | None = None,
    ) -> Iterator[tuple[str, Any]]:
        """Like `keys`, with each one's value."""
        return self._list(Listing(prefix, start, reverse, limit, values=True), timeout_s)

    def outcome(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome | None:
        """An id's outcome, or `None` if it has none yet.

        With `first_sent_ms`, an id that may have been forgotten is refused as `id_expired`.
        """
        return own_thread().wait(
            self._client.outcome(id, first_sent_ms=first_sent_ms, timeout_s=timeout_s)
        )

    def cancel(
        self, id: str, *, first_sent_ms: int | None = None, timeout_s: float | None = None
    ) -> Outcome:
        """Aborts an id for good unless it has an outcome, and gives the outcome either way.

        A cluster with an id window needs `first_sent_ms`.
        """
        return own_thread().wait(
            self._client.cancel(id, first_sent_ms=first_sent_ms, timeout_s=timeout_s)
        )

    def changes(
        self,
        *,
        after: str | None = None,
        since_ms: int | None = None,
        until_ms: int | None = None,
        prefix: str = "",
        share: str | None = None,
        follow: bool = False,
        timeout_s: float | None = None,
    ) -> Generator[dict[str, Any], None, None]:
        """Each line of the change feed, once and in order. At a gap it raises `GapError`.

        Unless it follows, it ends at a cut that has every commit acknowledged before it began.
        """
        query = {"after": after, "prefix": prefix, "share": share} | times_of(since_ms, until_ms)
        feed = self._client._feed(query, follow, timeout_s)
        try:
            while lines := own_thread().wait(feed.next()):
                yield from lines
        finally:
            if own_thread().can_wait():
                own_thread().wait(feed.close())

    def history(
        self,
        key: str,
        *,
        since_ms: int | None = None,
        until_ms: int | None = None,
        timeout_s: float | None = None,
    ) -> Iterator[dict[str, Any]]:
        """Each line of one key's history, oldest first. With neither time, it is the last day.

        A line with "gap" says that changes may be missing. The timeout is for each page.
        """
        query = {"name": key} | times_of(since_ms, until_ms)
        while True:
            page = own_thread().wait(self._client._history_page(query, timeout_s))
            yield from page["lines"]
            if page["next"] is None:
                return
            query["after"] = page["next"]

    def events(
        self, topic: str, *, max: int = EVENTS_MAX, lease_s: float = LEASE_S_DEFAULT
    ) -> Generator[Event, None, None]:
        """A topic's events, as they come, through any outage.

        One is acknowledged only if the loop goes on to the next, so after `break` or an
        exception it is offered again. `lease_s` is how long one event may take. The loop takes
        about a second's work at once, and never more than `max`.
        """
        return Events(self._loop_over(topic, max, lease_s))

    def _loop_over(self, topic: str, max: int, lease_s: float) -> Generator[InHand, None, None]:
        reader = self._client._reader(topic, max, lease_s)
        try:
            while True:
                while in_hand := reader.take():
                    yield in_hand
                    if reader.resume():
                        own_thread().wait(reader.hurry())
                own_thread().wait(outlast(reader.refill()))
        finally:
            if own_thread().can_wait():
                own_thread().wait(outlast(reader.close()))

    def receive(
        self,
        topic: str,
        *,
        max: int = EVENTS_MAX_DEFAULT,
        lease_s: float = LEASE_S_DEFAULT,
        timeout_s: float | None = None,
    ) -> list[Event]:
        """Leases some events. If there are none, it first waits for up to half a second."""
        return own_thread().wait(
            self._client.receive(topic, max=max, lease_s=lease_s, timeout_s=timeout_s)
        )

    def lease(
        self, topic: str, events: Iterable[Event], lease_s: float, *, timeout_s: float | None = None
    ) -> list[str]:
        """Makes the leases of events that were received end `lease_s` from now.

        Gives the ids of those that are lost, as to another consumer.
        """
        return own_thread().wait(
            self._client.lease(topic, list(events), lease_s, timeout_s=timeout_s)
        )

    def ack(self, topic: str, ids: Iterable[str], *, timeout_s: float | None = None) -> None:
        """Removes events for good. A repeat or an unknown id is no error."""
        own_thread().wait(self._client.ack(topic, listed_ids(ids), timeout_s=timeout_s))

    def close(self) -> None:
        """Closes the connections. Another call would open them again."""
        if own_thread().can_wait():
            own_thread().wait(self._client.close())

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _list(self, listing: Listing, timeout_s: float | None) -> Iterator[Any]:
        while listing.limit != 0:
            yield from own_thread().wait(self._client._page(listing, timeout_s))
