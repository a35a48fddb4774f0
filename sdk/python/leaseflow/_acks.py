"""The events that a client's loops have gone past, until a worker has confirmed that.

`break` does not run a generator's `finally`, so the client keeps them, and not the loop.
"""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field

from ._answers import LeaseflowError


@dataclass(eq=False)
class Passed:
    """Those of one loop."""

    topic: str
    ids: set[str] = field(default_factory=set)


class Acks:
    def __init__(self, ack: Callable[[str, list[str]], Awaitable[None]]) -> None:
        self._ack = ack
        self._loops: set[Passed] = set()
        self._guard: tuple[asyncio.AbstractEventLoop, AsyncGenerator[None, None]] | None = None

    async def keep(self, passed: Passed) -> None:
        self._loops.add(passed)
        if not self._guard or self._guard[0] is not asyncio.get_running_loop():
            self._guard = asyncio.get_running_loop(), self._until_shutdown()
            await anext(self._guard[1])

    async def send(self, passed: Passed) -> None:
        if ids := list(passed.ids):
            await self._ack(passed.topic, ids)
            passed.ids.difference_update(ids)

    async def send_last(self, passed: Passed) -> None:
        """If this is lost, they are only offered again."""
        try:
            await self.send(passed)
        except LeaseflowError:
            self._loops.discard(passed)
            raise
        self._loops.discard(passed)

    async def send_all(self) -> None:
        for passed in list(self._loops):
            with suppress(LeaseflowError):
                await self.send_last(passed)

    async def _until_shutdown(self) -> AsyncGenerator[None, None]:
        """`asyncio.run` closes the generators that are left after it has cancelled every task."""
        try:
            yield
        finally:
            await self.send_all()
