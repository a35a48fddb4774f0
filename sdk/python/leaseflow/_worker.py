"""One worker's address, and one attempt at it.

An operation goes by the batched protocol if it can, and otherwise by plain HTTP. That is
chosen before any of it is sent, so an attempt is never more than one copy.
"""

import asyncio
import json
import math
import ssl
from ipaddress import ip_address
from time import monotonic
from typing import NamedTuple
from urllib.parse import urlsplit

from ._answers import AddressError
from ._connection import Connection
from ._frames import UPGRADE, Body, Operation, fits_frame
from ._home import Sighting, differ
from ._http import IDLE_TIMEOUT_S, Link, Request, to_http
from ._token_file import TokenFile
from ._trust import Trust

GREETING_TIMEOUT_S = 2.0
GREETING_TIMEOUT_MAX_S = 16.0
UPGRADE_PAUSE_S = 1.0
# Longer than a worker waits for an issuer.
EXCHANGE_TIMEOUT_S = 8.0
# A worker is asked to give up at this share of our patience, so that we hear why.
WORKER_SHARE = 0.9
IDLE_LINKS_MAX = 256
# It is sent twice, and a worker answers a head of over 64 KiB with a bare 4xx.
PATH_BYTES_MAX = 30_000
# A path up to this long is in `Accept` too, for a proxy that drops unknown headers.
REPEATED_PATH_BYTES_MAX = 4096


class Address(NamedTuple):
    scheme: str
    authority: str
    host: str
    port: int
    root: str

    @staticmethod
    def of(url: str) -> "Address":
        message = f"{url!r} is not a worker's URL, such as http://127.0.0.1:7400"
        try:
            parts = urlsplit(url)
            port = parts.port or {"http": 80, "https": 443}.get(parts.scheme, 0)
        except ValueError:
            raise AddressError("bad_address", message) from None
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise AddressError("bad_address", message)
        authority = parts.netloc.rpartition("@")[2]
        return Address(parts.scheme, authority, parts.hostname, port, parts.path.rstrip("/"))


def _is_ip(host: str) -> bool:
    try:
        return bool(ip_address(host))
    except ValueError:
        return False


class Worker:
    def __init__(
        self,
        address: Address,
        token: str | TokenFile | None,
        tls: Trust | None,
        batching: bool,
        ip: str = "",
    ) -> None:
        """`ip` is one that the URL's name has."""
        self.url = f"{address.scheme}://{address.authority}{address.root}"
        self.name = address.host
        self.ip = address.host if _is_ip(address.host) else ip
        spelled = f"[{self.ip}]" if ":" in self.ip else self.ip
        self.ip_url = f"{address.scheme}://{spelled}:{address.port}{address.root}"
        # Whether it may be sent calls. Otherwise it is greeted first.
        self.has_answered = False
        # Whether any address of its URL ever has. The one that stands for the URL keeps this.
        self.has_url_answered, self._named = False, self
        self.sighting = Sighting()
        # When it last failed a request. Routes from before then are void.
        self.failed_at = -math.inf
        self._place = f"{self.url} ({ip})" if ip else self.url
        self._is_batching = batching
        self._address = address
        self._tls = tls if address.scheme == "https" else None
        self._headers = {"host": address.authority}
        # Only a secured worker takes a token, so one sent in the clear could only be stolen.
        self._credential = token if self._tls else None
        # The one that opened the connection.
        self._connection_token: str | None = None
        self._connection_cluster = ""
        self._idle: list[Link] = []
        self._connection: Connection | None = None
        self._greeting: asyncio.Task[Body | None] | None = None
        # It doubles after each silence, since the way there may be slow.
        self._greeting_s = GREETING_TIMEOUT_S
        self._upgrading: asyncio.Task[None] | None = None
        # Set while the last upgrade has failed: when to try another.
        self._retry_at = None if batching else math.inf

    def at(self, ip: str) -> "Worker":
        worker = Worker(self._address, self._credential, self._tls, self._is_batching, ip)
        worker._named = self
        return worker

    def _note_answer(self) -> None:
        self.has_answered = self._named.has_url_answered = True

    async def attempt(
        self, request: Operation | Request, cluster: str, patience_s: float, deadline: float
    ) -> Body:
        """Gives the answer's body, or one that stands for there being none.

        Only `cluster` will take the request, unless that is empty.
        """
        if isinstance(file := self._credential, TokenFile):
            return await self._attempt_with(file, request, cluster, patience_s, deadline)
        return await self._attempt(request, cluster, patience_s, deadline)

    async def _attempt_with(
        self,
        file: TokenFile,
        request: Operation | Request,
        cluster: str,
        patience_s: float,
        deadline: float,
    ) -> Body:
        """A call whose token is refused, and has been replaced by then, is one to try again."""

        async def failure_of(exchanging: "asyncio.Task[None] | None") -> Body:
            if exchanging:
                await asyncio.wait([exchanging], timeout=min(patience_s, deadline - monotonic()))
                if not exchanging.done():
                    return {"code": "timeout", "message": "the JWT was not exchanged in time"}
            return file.failure

        exchanging = file.renew(self._exchange_jwt, was_refused=False)
        failure = {} if file.token else await failure_of(exchanging)
        if not (token := file.token):
            return {"status": "refused", "code": "unavailable", "message": "no token"} | failure
        body = await self._attempt(request, cluster, patience_s, deadline)
        if body.get("code") != "unauthenticated" or body.get("status") == "aborted":
            return body
        if file.token == token:
            failure = await failure_of(file.renew(self._exchange_jwt, was_refused=True))
        return body | (failure if file.token == token else {"code": "unavailable"})

    async def _exchange_jwt(self, jwt: str) -> Body:
        body = json.dumps({"jwt": jwt}).encode()
        request = Request("POST", "/v1/tokens/exchange", {}, body, reads="token")
        return await self._exchange(request, monotonic() + EXCHANGE_TIMEOUT_S)

    @property
    def _token(self) -> str | None:
        credential = self._credential
        return credential.token if isinstance(credential, TokenFile) else credential

    async def _attempt(
        self, request: Operation | Request, cluster: str, patience_s: float, deadline: float
    ) -> Body:
        latest, deadline = deadline, min(deadline, monotonic() + patience_s)
        if isinstance(request, Request):
            return await self._exchange(request._replace(cluster=cluster), deadline, latest)
        if not fits_frame(request):
            return await self._exchange(to_http(request)._replace(cluster=cluster), deadline)
        if not self.is_connected() and self._upgrading and self._retry_at is None:
            # A proxy may leave an upgrade hanging, so half of the time is kept for plain HTTP.
            await asyncio.wait([self._upgrading], timeout=(deadline - monotonic()) / 2)
        if not (self._connection and self.is_open) or differ(cluster, self._connection_cluster):
            return await self._exchange(to_http(request)._replace(cluster=cluster), deadline)
        timeout_s = deadline - monotonic()
        try:
            return await self._connection.call(request, timeout_s, _told_ms(timeout_s))
        except OSError as error:
            return self.silence("unknown", error)

    @property
    def is_open(self) -> bool:
        # A connection keeps the token that opened it, so a new token needs a new one.
        if self._connection and self._connection_token != self._token:
            self._connection.close("its token was replaced")
        return self._connection is not None and self._connection.is_open

    def is_connected(self) -> bool:
        """Whether a batched connection is open. If not, this starts to make one."""
        if self.is_open:
            return True
        if (not self._upgrading or self._upgrading.done()) and monotonic() >= (self._retry_at or 0):
            self._upgrading = asyncio.create_task(self._upgrade())
        return False

    def holds_back(self, request: Operation | Request) -> bool:
        """Whether a call in doubt must wait for a batched connection, which this starts to make.

        An older worker would take it in plain HTTP, whichever cluster the address leads to by now.
        """
        if not self.sighting.cluster or self.sighting.is_checking:
            return False
        if isinstance(request, Request) or not fits_frame(request) or self.is_connected():
            return False
        self.greet()
        return True

    def close(self) -> None:
        for task in (self._greeting, self._upgrading):
            if task:
                task.cancel()
        if self._connection:
            self._connection.close()
        self._close_idle()

    def greet(self) -> "asyncio.Task[Body | None]":
        """A worker is known by how it refuses a call that does not exist. Gives any failure."""
        # Calls that start together share it.
        if not self._greeting or self._greeting.done():
            self._greeting = asyncio.create_task(self._ask_for_nothing())
        return self._greeting

    async def _ask_for_nothing(self) -> Body | None:
        """Its time counts from here, since many calls may have had their first turn before it."""
        body = await self._exchange(Request("GET", "/v1/", {}), monotonic() + self._greeting_s)
        if body.get("code") == "timeout":
            self._greeting_s = min(2 * self._greeting_s, GREETING_TIMEOUT_MAX_S)
        if "is_silence" not in body and body.get("status") != "refused":
            body = self.silence("refused", OSError("it is not a Leaseflow worker"))
        if "is_silence" in body:
            self.has_answered = False
            self.sighting.miss()
            return body
        self.sighting.renew()
        self._note_answer()
        return None

    async def _upgrade(self) -> None:
        deadline, link = monotonic() + GREETING_TIMEOUT_S, None
        request = Request("GET", "/v1/batch", {"connection": "upgrade", "upgrade": UPGRADE})
        try:
            link = await self._take_link(deadline)
            token = self._token
            if not await self._send(link, request, deadline):
                self._connection, link = Connection(link.transport), None
                self._connection_token, self._connection_cluster = token, self.sighting.cluster
                self._retry_at = None
                self._note_answer()
                return
        except OSError:
            pass
        finally:
            if link:
                link.close()
        self._retry_at = monotonic() + UPGRADE_PAUSE_S

    async def _exchange(self, request: Request, deadline: float, latest: float = 0) -> Body:
        """One request in plain HTTP. An answer that keeps arriving has until `latest`."""
        if len(request.path) > PATH_BYTES_MAX:
            message = "a key or a name is far over its limit"
            return {"status": "refused", "code": "too_large", "message": message}
        if differ(request.cluster, theirs := self.sighting.cluster):
            # That may have changed.
            self.greet()
            reason = f"it is of cluster {theirs}, and this call is for {request.cluster}"
            return self.silence("refused", OSError(reason))
        try:
            link = await self._take_link(deadline)
        except OSError as error:
            return self.silence("refused", error)
        try:
            return await self._send(link, request, deadline, latest)
        except Exception as error:  # noqa: BLE001 - whatever it is, the request may have arrived
            # If the worker has restarted unseen, each of the others would waste an attempt.
            self._close_idle()
            return self.silence("unknown", error)
        finally:
            if not link.is_feed and link.recycle() and len(self._idle) < IDLE_LINKS_MAX:
                link.idle_since = monotonic()
                self._idle.append(link)
            elif not link.is_feed:
                link.close()

    async def _take_link(self, deadline: float) -> Link:
        while self._idle:
            link = self._idle.pop()
            if monotonic() - link.idle_since < IDLE_TIMEOUT_S and not link.transport.is_closing():
                return link
            link.close()
        port, context = self._address.port, self._tls.context if self._tls else None
        try:
            link = await Link.open(self.ip, port, context, self.name, deadline - monotonic())
        except ssl.SSLCertVerificationError:
            # The cluster's authority may have been replaced since this client was made.
            if self._tls:
                self._tls.read()
            raise
        try:
            if self._tls:
                session = link.transport.get_extra_info("ssl_object")
                if session is None:
                    raise ConnectionError("it closed the connection")
                self._tls.check(session.getpeercert(binary_form=True))
        except OSError:
            link.close()
            raise
        return link

    async def _send(self, link: Link, request: Request, deadline: float, latest: float = 0) -> Body:
        timeout_s = deadline - monotonic()
        told = {"leaseflow-timeout-ms": str(_told_ms(timeout_s)), "leaseflow-target": request.path}
        told["accept"] = request.headers.get("accept", "*/*")
        if len(request.path) <= REPEATED_PATH_BYTES_MAX:
            told["accept"] += f'; target="{request.path}"'
        if request.cluster:
            told["leaseflow-cluster"] = request.cluster
            told["accept"] += f'; cluster="{request.cluster}"'
        if token := self._token:
            told["authorization"] = f"Bearer {token}"
        path, headers = self._address.root + request.path, self._headers | request.headers | told
        request = request._replace(path=path, headers=headers)
        try:
            return await link.exchange(request, timeout_s, latest)
        finally:
            if link.is_stripped:
                self.has_answered = False
            elif cluster := link.headers.get(b"leaseflow-cluster"):
                self.sighting.hear(cluster.decode("latin-1"), b"leaseflow-closed" in link.headers)
                self.sighting.is_checking |= "upgrade" not in request.headers

    def _close_idle(self) -> None:
        while self._idle:
            self._idle.pop().close()

    def silence(self, status: str, error: Exception) -> Body:
        is_late = isinstance(error, TimeoutError)
        reason = "it did not answer in time" if is_late else error
        code = "timeout" if is_late else "unavailable"
        return {
            "status": status,
            "code": code,
            "message": f"{self._place}: {reason}",
            "is_silence": True,
        }


def _told_ms(timeout_s: float) -> int:
    return max(0, math.ceil(timeout_s * WORKER_SHARE * 1000))
