"""One socket in plain HTTP, which carries one request at a time.

Nothing here uses `asyncio.wait_for`. Before Python 3.12, that swallows a cancellation which
comes in the same turn of the event loop as the result.
"""

import asyncio
import re
import ssl
from collections.abc import Callable
from time import monotonic
from typing import NamedTuple, cast
from urllib.parse import quote

import h11

from ._frames import UPGRADE, Body, Operation
from ._json import from_json

# More than any answer needs, but for a history's page.
BODY_BYTES_MAX = 8 << 20
# One line may have all that a transaction has deleted.
HISTORY_BYTES_MAX = 256 << 20
# Shorter than a worker keeps an idle connection, so that it never closes one under us.
IDLE_TIMEOUT_S = 60
# How a worker's message ends if what is read is absent. Many other APIs have the same code.
ABSENT_ENDINGS = {"value": " has no value", "outcome": " has no outcome yet"}
# A name in which no proxy finds anything to tidy.
PLAIN_NAME = re.compile("[a-z0-9_-]+([.:][a-z0-9_-]+)*")
# Asks for a last line, since a proxy may hide that a stream broke off. An older worker gives none.
MARKED = "end=marked"
STRIPPED = (
    "a proxy there removes both Leaseflow-Target and Accept, so a changed name would go unnoticed; "
    "have it pass one"
)


class Request(NamedTuple):
    method: str
    path: str
    headers: dict[str, str]
    body: bytes = b""
    # What it reads, if anything: "value", "keys", "events", "changes", "lines", "digest",
    # "token" or "outcome".
    reads: str | None = None
    # The only cluster that may take it, if that is known.
    cluster: str = ""


def target(collection: str, name: str, verb: str = "") -> str:
    """The path and query of a call about `name`. Proxies rewrite paths, and leave queries alone."""
    if PLAIN_NAME.fullmatch(name):
        return f"/v1/{collection}/{name}{verb}"
    return f"/v1/by-name/{collection}{verb}?name={quote(name, safe='')}"


def to_http(operation: Operation) -> Request:
    verb, subject, id, first_sent_ms, args, traceparent, seen, _ = operation
    headers = {"leaseflow-first-sent": str(first_sent_ms)} if first_sent_ms else {}
    if verb == "get":
        return Request("GET", target("keys", subject), headers, reads="value")
    if verb == "outcome":
        return Request("GET", target("outcomes", subject), headers, reads="outcome")
    if verb == "cancel":
        return Request("POST", target("outcomes", subject, "/cancel"), headers)
    if verb == "watch":
        headers = {"content-type": "application/json", "leaseflow-seen": seen}
        return Request("POST", target("watch", subject), headers, args.encode(), "digest")
    headers |= {"content-type": "application/json", "idempotency-key": id or ""}
    headers |= {"traceparent": traceparent} if traceparent else {}
    return Request("POST", target("workflows", subject), headers, args.encode())


class Link(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self.idle_since = 0.0
        # It then belongs to the feed's reader.
        self.is_feed = False
        self.is_end_marked = False
        # Those of the present exchange's answer, once its head has come.
        self.headers: dict[bytes, bytes] = {}
        self._http = h11.Connection(h11.CLIENT)
        self._arrived = asyncio.Event()
        self._is_late = False

    @staticmethod
    async def open(
        ip: str, port: int, tls: ssl.SSLContext | None, name: str, timeout_s: float
    ) -> "Link":
        connect = asyncio.get_running_loop().create_connection
        # A final dot is only for the lookup, and no certificate has it.
        name = name.removesuffix(".")
        connecting = asyncio.create_task(
            connect(Link, ip, port, ssl=tls, server_hostname=name if tls else None)
        )
        try:
            await asyncio.wait([connecting], timeout=timeout_s)
            if not connecting.done():
                raise TimeoutError
            return connecting.result()[1]
        except BaseException:
            connecting.cancel()
            connecting.add_done_callback(_close_unwanted)
            raise

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._http.receive_data(data)
        if data and self.is_feed:
            self.transport.pause_reading()
        self._arrived.set()

    def connection_lost(self, error: Exception | None) -> None:
        self.data_received(b"")

    async def exchange(self, request: Request, timeout_s: float, latest: float) -> Body:
        """The answer's body, which is empty after an upgrade. Whatever goes wrong is an `OSError`.

        Until `latest`, each piece of it renews the timeout, since events that were given up on
        stay leased.
        """
        self.headers = {}
        if timeout_s <= 0:
            raise TimeoutError
        self._is_late, loop = False, asyncio.get_running_loop()
        timer = loop.call_later(timeout_s, self._expire)

        def renew() -> None:
            nonlocal timer
            if (left_s := latest - monotonic()) > 0:
                timer.cancel()
                self._is_late, timer = False, loop.call_later(min(timeout_s, left_s), self._expire)

        try:
            return await self._exchange(request, renew)
        finally:
            timer.cancel()

    async def next_chunk(self, timeout_s: float) -> bytes | None:
        """More of a feed, unless it has ended."""
        self._is_late, timer = False, asyncio.get_running_loop().call_later(timeout_s, self._expire)
        try:
            event = await self._next_event()
        finally:
            timer.cancel()
        return event.data if isinstance(event, h11.Data) else None

    def _expire(self) -> None:
        self._is_late = True
        self._arrived.set()

    async def _exchange(self, request: Request, on_data: Callable[[], None]) -> Body:
        headers = [*request.headers.items(), ("content-length", str(len(request.body)))]
        head = h11.Request(method=request.method, target=request.path, headers=headers)
        sending = (head, h11.Data(request.body), h11.EndOfMessage())
        self.transport.write(b"".join(self._http.send(part) or b"" for part in sending))
        status, received = 0, bytearray()
        while len(received) <= (HISTORY_BYTES_MAX if request.reads == "lines" else BODY_BYTES_MAX):
            event = await self._next_event()
            if isinstance(event, h11.EndOfMessage):
                break
            if isinstance(event, h11.Response):
                status = event.status_code
                self._take_head(event)
                kind = self.headers.get(b"content-type", b"")
                has_lines = kind.startswith(b"application/jsonl")
                if request.reads == "changes" and status == 200 and has_lines:
                    self.is_feed, self.is_end_marked = True, MARKED.encode() in kind
                    return {"changes": self}
            elif isinstance(event, h11.Data):
                received += event.data
                on_data()
            elif isinstance(event, h11.InformationalResponse) and event.status_code == 101:
                self._take_head(event)
                if (b"upgrade", UPGRADE.encode()) not in event.headers or any(
                    self._http.trailing_data
                ):
                    raise ConnectionError("it did not keep to the upgrade")
                return {}
        return _parse(request.reads, status, received)

    @property
    def is_stripped(self) -> bool:
        """Whether the worker has said that the request came without its target."""
        return self.headers.get(b"leaseflow-target") == b"missing"

    def _take_head(self, head: h11.Response | h11.InformationalResponse) -> None:
        self.headers = dict(head.headers)
        if self.is_stripped:
            raise ConnectionError(STRIPPED)

    def recycle(self) -> bool:
        """Gets ready for another exchange, if it can."""
        is_complete = self._http.their_state is self._http.our_state is h11.DONE
        if is_complete:
            self._http.start_next_cycle()
        return is_complete

    def close(self) -> None:
        # A polite close would wait for a worker that may be paused.
        if not self.transport.is_closing():
            self.transport.abort()

    async def _next_event(self) -> object:
        try:
            while (event := self._http.next_event()) is h11.NEED_DATA:
                if self._is_late:
                    raise TimeoutError
                self._arrived.clear()
                if self.is_feed and not self.transport.is_closing():
                    self.transport.resume_reading()
                await self._arrived.wait()
            return event
        except h11.ProtocolError:
            is_closed = self.transport.is_closing()
            reason = "it closed the connection" if is_closed else "it does not speak HTTP"
            raise ConnectionError(reason) from None


def _close_unwanted(connecting: "asyncio.Task[tuple[asyncio.Transport, Link]]") -> None:
    if not connecting.cancelled() and not connecting.exception():
        connecting.result()[1].close()


def _parse(reads: str | None, status: int, text: bytearray) -> Body:
    try:
        body = from_json(text.decode())
    except (ValueError, RecursionError):
        body = None
    if isinstance(body, dict) and _is_from_worker(reads, status, body):
        return body
    raise ConnectionError(f"it is not a Leaseflow worker (it answered {status})")


def _is_from_worker(reads: str | None, status: int, body: Body) -> bool:
    """A proxy's error page says nothing about effects, even in JSON.

    It may look like the answer to another kind of call.
    """
    if status == 200 and reads != "changes":
        return body.get("status") == "committed" if reads in (None, "outcome") else reads in body
    if "status" not in body:
        ending = ABSENT_ENDINGS.get(reads or "")
        is_absent = ending is not None and str(body.get("message")).endswith(ending)
        return is_absent and status == 404 and body.get("code") == "not_found"
    if body["status"] == "aborted" and status != 409:
        return False
    return body["status"] in ("aborted", "refused", "unknown") and {"code", "message"} <= set(body)
