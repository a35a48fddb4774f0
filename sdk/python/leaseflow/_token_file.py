"""A file that has a token or a JWT, and is replaced while the client runs.

It is read again each second, and at once if its token is refused. A JWT is exchanged whenever it
is new, and again well before the longest life of its token. If that fails, the last token stays
in use.
"""

import asyncio
import math
import os
import re
from codecs import BOM_UTF8
from collections.abc import Awaitable, Callable
from pathlib import Path
from time import monotonic

from ._frames import Body

READ_INTERVAL_S = 1.0
RENEWAL_INTERVAL_S = 6 * 3600.0
ONE_TOKEN = re.compile(rb"[!-~]+")

Exchange = Callable[[str], Awaitable[Body]]


class TokenFile:
    def __init__(self, path: "str | os.PathLike[str]") -> None:
        self.token: str | None = None
        # The code and the message of why the file last gave no new token.
        self.failure: Body = {}
        self._path = Path(path).absolute()
        # The JWT that `token` is for, and the last that a worker would not exchange.
        self._jwt = self._refused_jwt = ""
        self._read_at = self._exchanged_at = self._refused_at = -math.inf
        self._exchanging: asyncio.Task[None] | None = None

    def renew(self, exchange: Exchange, was_refused: bool) -> "asyncio.Task[None] | None":
        """Reads the file if that is due. Gives the exchange that is under way, if any."""
        task, now = self._exchanging, monotonic()
        # One of another loop, as from before a fork, will never end.
        if task and not task.done() and task.get_loop() is asyncio.get_running_loop():
            return task
        if self.token and not was_refused and now < self._read_at + READ_INTERVAL_S:
            return None
        self._read_at = now
        if not (text := self._read()):
            return None
        # No token of Leaseflow's has a dot.
        if "." not in text:
            self.token, self.failure, self._jwt = text, {}, ""
            return None
        if text == self._jwt and not was_refused and now < self._exchanged_at + RENEWAL_INTERVAL_S:
            return None
        if text == self._refused_jwt and now < self._refused_at + READ_INTERVAL_S:
            return None
        self._exchanging = asyncio.create_task(self._exchange(exchange, text))
        return self._exchanging

    async def _exchange(self, exchange: Exchange, jwt: str) -> None:
        body = await exchange(jwt)
        if "token" in body:
            self.token, self.failure = body["token"], {}
            self._jwt, self._exchanged_at = jwt, monotonic()
            return
        # A refusal says nothing of what has replaced this JWT meanwhile.
        code = body["code"] if self._read() in (jwt, None) else "unavailable"
        self.failure = {"code": code, "message": body["message"]}
        if "is_silence" not in body:
            self._refused_jwt, self._refused_at = jwt, monotonic()

    def _read(self) -> str | None:
        why = "it does not have one token"
        try:
            if ONE_TOKEN.fullmatch(text := self._path.read_bytes().removeprefix(BOM_UTF8).strip()):
                return text.decode()
        except OSError as error:
            why = str(error)
        message = f"cannot use the token file {self._path}: {why}"
        self.failure = {"code": "unauthenticated", "message": message}
        return None
