"""Reading the change feed. When its stream breaks off, it goes on from the last line."""

import asyncio
import json
import math
from collections.abc import Awaitable, Callable
from time import monotonic
from urllib.parse import urlencode

from ._answers import GapError, LeaseflowError, RefusedError, UnknownError
from ._frames import Body
from ._http import MARKED, Link, Request
from ._json import from_json
from ._workers import PASSING_CODES

RESUME_PAUSE_S = 0.2
# A worker sends an empty line this often, and is left if it is silent for a few times as long.
HEARTBEAT_MS = 1000
SILENCE_S_MAX = 4.0


class Feed:
    def __init__(
        self,
        settle: Callable[[Request, float], Awaitable[Body]],
        query: dict[str, str],
        follow: bool,
        timeout_s: float,
    ) -> None:
        self._settle, self._follow, self._timeout_s = settle, follow, timeout_s
        self._query = query | {"follow": "true" if follow else "false"}
        self._link: Link | None = None
        self._rest = bytearray()
        self._may_end = False
        # It is raised once the lines before it have been given.
        self._gap: GapError | None = None

    async def next(self) -> list[Body]:
        """Some lines, or none at the end."""
        deadline = math.inf
        while not self._gap:
            try:
                if (lines := await self._read()) != []:
                    return lines or []
            except (LeaseflowError, OSError, json.JSONDecodeError) as error:
                if isinstance(error, RefusedError) and error.code not in PASSING_CODES:
                    raise
                await self.close()
                deadline = min(deadline, monotonic() + self._timeout_s)
                if not self._follow and monotonic() >= deadline:
                    raise UnknownError("unavailable", f"the feed broke off: {error}") from error
                await asyncio.sleep(RESUME_PAUSE_S)
        raise self._gap

    async def close(self) -> None:
        if self._link:
            self._link.close()
        self._link, self._rest, self._may_end = None, bytearray(), False

    async def _read(self) -> list[Body] | None:
        if not self._link:
            path, headers = urlencode(self._query), {"leaseflow-heartbeat-ms": str(HEARTBEAT_MS)}
            headers["accept"] = f"application/jsonl; {MARKED}, */*"
            request = Request("GET", f"/v1/changes?{path}", headers, reads="changes")
            link: Link = (await self._settle(request, self._timeout_s))["changes"]
            self._link = link
        chunk = await self._link.next_chunk(SILENCE_S_MAX)
        if chunk is None:
            if self._follow or self._rest or not self._may_end:
                raise ConnectionError("it was cut short")
            return None
        self._rest += chunk
        if b"\n" not in chunk:
            return []
        *texts, self._rest = self._rest.split(b"\n")
        lines: list[Body] = [from_json(text.decode()) for text in texts if text]
        for index, line in enumerate(lines):
            if "gap" in line:
                self._gap = _gap_error(line["cursor"], line["gap"])
                return lines[:index]
            if "end" in line:
                self._may_end = True
                return lines[:index]
            self._query["after"] = line["cursor"]
            self._may_end = "resolved" in line and not self._link.is_end_marked
        return lines


def _gap_error(cursor: str, gap: Body) -> GapError:
    span = f"from {gap['from']} to {gap['to']}, since {gap['reason']}"
    return GapError("gap", f"the feed may lack commits {span}; begin again with an export", cursor)
