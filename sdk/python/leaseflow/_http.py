"""One worker's address, and one exchange with it, as bytes. There is no I/O here."""

import json
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, Generic, Protocol, TypeVar
from urllib.parse import urlsplit

import h11

from ._answers import AddressError

Body = dict[str, Any]

READ_BYTES = 64 << 10
# More than any answer needs.
BODY_BYTES_MAX = 8 << 20
IDLE_LINKS_MAX = 256
# Shorter than a worker keeps an idle connection, so that it never closes one under us.
IDLE_TIMEOUT_S = 60


class Worker:
    def __init__(self, url: str) -> None:
        message = f"{url!r} is not a worker's URL, such as http://127.0.0.1:7400"
        try:
            parts = urlsplit(url)
            self.port = parts.port or {"http": 80, "https": 443}.get(parts.scheme, 0)
        except ValueError:
            raise AddressError("bad_address", message) from None
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise AddressError("bad_address", message)
        self.host = parts.hostname
        self.is_secure = parts.scheme == "https"
        self.authority = parts.netloc.rpartition("@")[2]
        self.origin = f"{parts.scheme}://{self.authority}"
        self.root = parts.path.rstrip("/")
        self.has_answered = False


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes = b""


class Exchange:
    """Send `sending` to `worker`, and pass what comes back to `receive` until it gives a body.

    Whatever goes wrong is an `OSError`.
    """

    def __init__(self, worker: Worker, request: Request, timeout_s: float) -> None:
        self.worker = worker
        self._deadline = time.monotonic() + timeout_s
        self._http = h11.Connection(h11.CLIENT)
        self._status = 0
        self._received = bytearray()
        own = {"host": worker.authority, "content-length": str(len(request.body))}
        headers = list((own | request.headers).items())
        head = h11.Request(
            method=request.method, target=worker.root + request.path, headers=headers
        )
        events = (head, h11.Data(request.body), h11.EndOfMessage())
        self.sending = b"".join(self._http.send(event) or b"" for event in events)

    def remaining_s(self) -> float:
        remaining_s = self._deadline - time.monotonic()
        if remaining_s <= 0:
            raise TimeoutError
        return remaining_s

    def receive(self, data: bytes) -> Body | None:
        """Empty `data` means that the connection has closed."""
        self._http.receive_data(data)
        try:
            while (event := self._http.next_event()) is not h11.NEED_DATA:
                if isinstance(event, h11.Response):
                    self._status = event.status_code
                elif isinstance(event, h11.Data):
                    self._received += event.data
                if isinstance(event, h11.EndOfMessage) or len(self._received) > BODY_BYTES_MAX:
                    return self._parse()
        except h11.ProtocolError:
            reason = "it does not speak HTTP" if data else "it closed the connection"
            raise ConnectionError(reason) from None
        return None

    def is_complete(self) -> bool:
        """Whether the connection can carry another exchange."""
        return self._http.their_state is h11.DONE

    def _parse(self) -> Body:
        try:
            body = json.loads(self._received)
        except ValueError:
            body = None
        if isinstance(body, dict) and _is_from_worker(self._status, body):
            return body
        raise ConnectionError(f"it is not a Leaseflow worker (it answered {self._status})")


def _is_from_worker(status: int, body: Body) -> bool:
    """A proxy's error page says nothing about effects, even in JSON."""
    if status == 200:
        return body.get("status") == "committed" or bool(body.keys() & {"value", "keys", "events"})
    if "status" not in body:
        return status == 404 and body.get("code") == "not_found"
    return body["status"] in ("aborted", "refused", "unknown")


class Closable(Protocol):
    def close(self) -> None: ...


Link = TypeVar("Link", bound=Closable)


class Pool(Generic[Link]):
    """Idle connections to one worker. Threads may share it, since a deque's ends are atomic."""

    def __init__(self) -> None:
        self._idle: deque[tuple[Link, float]] = deque()

    def take(self) -> Link | None:
        with suppress(IndexError):
            while True:
                link, since = self._idle.pop()
                if time.monotonic() - since < IDLE_TIMEOUT_S:
                    return link
                link.close()
        return None

    def give_back(self, link: Link, exchange: Exchange) -> None:
        if not exchange.is_complete():
            link.close()
            # If the worker has restarted, each of the others would waste an attempt.
            self.close()
        elif len(self._idle) < IDLE_LINKS_MAX:
            self._idle.append((link, time.monotonic()))
        else:
            link.close()

    def close(self) -> None:
        while link := self.take():
            link.close()
