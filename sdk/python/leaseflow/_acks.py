"""The events that a client's loops have gone past, until a worker has confirmed that.

`break` does not run a generator's `finally`, so the client keeps them, and not the loop.
Each batch is retried by itself, beside its loop, since it may need a part of the store that is out.
"""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field

from ._answers import LeaseflowError
from ._workers import PASSING_CODES

# How long a loop waits for an acknowledgement before it receives again.
ACK_WAIT_S = 1.0
# With so many batches unconfirmed, it waits until one is through.
UNCONFIRMED_MAX = 16
RETRY_PAUSE_S = 0.5

Batch = frozenset[str]


@dataclass(eq=False)
class Passed:
    """Those of one loop."""

    topic: str
    ids: set[str] = field(default_factory=set)
    unconfirmed: dict[Batch, asyncio.Task[None] | None] = field(default_factory=dict)

    def close_batch(self) -> None:
        if batch := frozenset(self.ids):
            self.unconfirmed.setdefault(batch)
            self.ids.difference_update(batch)

    def tasks(self) -> list[asyncio.Task[None]]:
        """Those of another event loop, as before a fork, will never end."""
        loop, tasks = asyncio.get_running_loop(), self.unconfirmed.values()
        return [it for it in tasks if it and it.get_loop() is loop and not it.cancelled()]


class Acks:
    def __init__(self, ack: Callable[[str, Batch], Awaitable[None]]) -> None:
        self._ack = ack
        self._loops: set[Passed] = set()
        self._guard: tuple[asyncio.AbstractEventLoop, AsyncGenerator[None, None]] | None = None

    async def keep(self, passed: Passed) -> None:
        self._loops.add(passed)
        if not self._guard or self._guard[0] is not asyncio.get_running_loop():
            self._guard = asyncio.get_running_loop(), self._until_shutdown()
            await anext(self._guard[1])

    async def send(self, passed: Passed) -> Batch:
        """Returns when the loop may receive again, with the ids that it must then pass over."""
        await self.keep(passed)
        passed.close_batch()
        running, begun = passed.tasks(), []
        for batch, task in passed.unconfirmed.items():
            if task not in running:
                begun.append(asyncio.create_task(self._insist(passed, batch)))
                passed.unconfirmed[batch] = begun[-1]
        if begun:
            await asyncio.wait(begun, timeout=ACK_WAIT_S)
        if len(passed.tasks()) >= UNCONFIRMED_MAX:
            await asyncio.wait(passed.tasks(), return_when=asyncio.FIRST_COMPLETED)
        for task in passed.tasks():
            if task.done():
                # It was refused for good.
                task.result()
        return frozenset().union(*passed.unconfirmed)

    async def send_last(self, passed: Passed) -> None:
        """If this is lost, they are only offered again."""
        passed.close_batch()
        for task in passed.tasks():
            task.cancel()
        batches = list(passed.unconfirmed)
        errors = await _errors_of(self._ack(passed.topic, batch) for batch in batches)
        for batch in batches:
            passed.unconfirmed.pop(batch, None)
        self._loops.discard(passed)
        if errors:
            raise errors[0]

    async def send_all(self) -> None:
        await _errors_of(self.send_last(passed) for passed in list(self._loops))

    async def _insist(self, passed: Passed, batch: Batch) -> None:
        while batch in passed.unconfirmed:
            try:
                await self._ack(passed.topic, batch)
                passed.unconfirmed.pop(batch, None)
            except LeaseflowError as error:
                if error.code not in PASSING_CODES:
                    raise
                await asyncio.sleep(RETRY_PAUSE_S)

    async def _until_shutdown(self) -> AsyncGenerator[None, None]:
        """`asyncio.run` closes the generators that are left after it has cancelled every task."""
        try:
            yield
        finally:
            await self.send_all()


async def _errors_of(calls: Iterable[Awaitable[None]]) -> list[BaseException]:
    """Makes them together, so that an outage costs one timeout."""
    errors = [it for it in await asyncio.gather(*calls, return_exceptions=True) if it]
    for error in errors:
        if not isinstance(error, LeaseflowError):
            raise error
    return errors
