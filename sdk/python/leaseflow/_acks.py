"""What a client's loops have to tell a worker about their events, until it has confirmed that.

`break` does not run a generator's `finally`, so the client keeps this, and not the loop.
Each call is retried by itself, beside its loop, since it may need a part of the store that is out.
"""

import asyncio
import os
import time
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

from ._answers import Event, LeaseflowError
from ._frames import Body
from ._workers import will_pass

# Events that a loop goes past within this time share one acknowledgement.
GATHER_S = 0.025
# How long a loop that may block its thread waits for an acknowledgement between two events.
HURRY_WAIT_S = 0.1
# How long a loop waits for an acknowledgement before it receives again.
ACK_WAIT_S = 1.0
# With so many calls unconfirmed, it waits until one is through. One delivery may make 60.
UNCONFIRMED_MAX = 128
RETRY_PAUSE_S = 0.5

T = TypeVar("T")


@dataclass(eq=False)
class Report:
    """One call: `ack`, `lease` or `release`."""

    verb: str
    body: Body
    task: asyncio.Task[None] | None = None
    is_waited_for: bool = False

    def is_begun(self) -> bool:
        """A task of another event loop, as before a fork, will never end."""
        task = self.task
        return bool(task and task.get_loop() is asyncio.get_running_loop() and not task.cancelled())


@dataclass(eq=False)
class Passed:
    """Those of one loop. The queues are shared with its handler's thread."""

    topic: str
    # A forked child has a copy, and must leave its events to the parent.
    pid: int = field(default_factory=os.getpid)
    ids: deque[str] = field(default_factory=deque)
    # Each with its delay in milliseconds.
    retries: deque[tuple[Event, int]] = field(default_factory=deque)
    # By id, the retries of events that are still in hand, whose delays may yet change.
    retries_in_hand: dict[str, tuple[Event, int]] = field(default_factory=dict)
    # The events of the latest delivery that have not been given out.
    waiting: deque[Event] = field(default_factory=deque)
    receipt: int | None = None
    unconfirmed: set[Report] = field(default_factory=set)
    flushed_at_s: float = 0.0
    timer: asyncio.TimerHandle | None = None

    def is_inherited(self) -> bool:
        return self.pid != os.getpid()

    def put_down(self) -> None:
        for id in list(self.retries_in_hand):
            if retry := self.retries_in_hand.pop(id, None):
                self.retries.append(retry)

    def release(self) -> None:
        if ids := [event.id for event in _drain(self.waiting)]:
            self.unconfirmed.add(Report("release", {"ids": ids, "receipt": self.receipt}))

    def gather(self) -> None:
        self.flushed_at_s = time.monotonic()
        if ids := _drain(self.ids):
            self.unconfirmed.add(Report("ack", {"ids": ids}))
        by_delay: dict[int, list[Event]] = {}
        for event, delay_ms in _drain(self.retries):
            by_delay.setdefault(delay_ms, []).append(event)
        self.unconfirmed.update(Report("lease", leasing(it, ms)) for ms, it in by_delay.items())

    def tasks(self) -> list[asyncio.Task[None]]:
        return [it.task for it in self.unconfirmed if it.task and it.is_begun()]

    def check(self) -> None:
        """Raises the error of any call that was refused for good."""
        for task in self.tasks():
            if task.done():
                task.result()


class Acks:
    def __init__(self, call: Callable[[str, str, Body], Awaitable[Body]]) -> None:
        self._call = call
        self._loops: set[Passed] = set()
        self._guard: tuple[asyncio.AbstractEventLoop, AsyncGenerator[None, None]] | None = None

    async def keep(self, passed: Passed) -> None:
        self._loops.add(passed)
        if not self._guard or self._guard[0] is not asyncio.get_running_loop():
            self._guard = asyncio.get_running_loop(), self._until_shutdown()
            await anext(self._guard[1])

    def flush(self, passed: Passed) -> list[asyncio.Task[None]]:
        """Begins the calls for what has gathered, and gives them."""
        passed.gather()
        begun = []
        for report in passed.unconfirmed:
            if not report.is_begun():
                report.task = asyncio.create_task(self._insist(passed, report))
                begun.append(report.task)
        return begun

    async def hurry(self, passed: Passed) -> None:
        """Gives what has gathered a moment to leave, before a handler can block the thread."""
        await self.keep(passed)
        if begun := self.flush(passed):
            await asyncio.wait(begun, timeout=HURRY_WAIT_S)
        passed.check()

    async def send(self, passed: Passed) -> set[str]:
        """Returns when the loop may receive again, with the ids that it must then pass over."""
        await self.keep(passed)
        self.flush(passed)
        recent = [it.task for it in passed.unconfirmed if it.task and not it.is_waited_for]
        for report in passed.unconfirmed:
            report.is_waited_for = True
        if recent:
            await asyncio.wait(recent, timeout=ACK_WAIT_S)
        if len(passed.tasks()) >= UNCONFIRMED_MAX:
            await asyncio.wait(passed.tasks(), return_when=asyncio.FIRST_COMPLETED)
        passed.check()
        return {id for it in passed.unconfirmed if it.verb == "ack" for id in it.body["ids"]}

    async def send_last(self, passed: Passed) -> None:
        """If this is lost, they are only offered again."""
        if passed.is_inherited():
            self._loops.discard(passed)
            return
        if passed.timer:
            passed.timer.cancel()
        passed.put_down()
        passed.release()
        passed.gather()
        for task in passed.tasks():
            task.cancel()
        reports = list(passed.unconfirmed)
        errors = await _errors_of(self._tell(passed.topic, report) for report in reports)
        passed.unconfirmed.difference_update(reports)
        self._loops.discard(passed)
        if errors:
            raise errors[0]

    async def send_all(self) -> None:
        await _errors_of(self.send_last(passed) for passed in list(self._loops))

    async def _insist(self, passed: Passed, report: Report) -> None:
        while report in passed.unconfirmed:
            try:
                await self._tell(passed.topic, report)
                passed.unconfirmed.discard(report)
            except LeaseflowError as error:
                if not will_pass(error):
                    raise
                await asyncio.sleep(RETRY_PAUSE_S)

    async def _tell(self, topic: str, report: Report) -> None:
        try:
            await self._call(topic, report.verb, report.body)
        except LeaseflowError:
            # Events that are not released come again when their leases end.
            if report.verb != "release":
                raise

    async def _until_shutdown(self) -> AsyncGenerator[None, None]:
        """`asyncio.run` closes the generators that are left after it has cancelled every task."""
        try:
            yield
        finally:
            await self.send_all()


def leasing(events: Iterable[Event], lease_ms: int) -> Body:
    return {"events": [{"id": it.id, "attempt": it.attempt} for it in events], "leaseMs": lease_ms}


def _drain(queue: deque[T]) -> list[T]:
    """Another thread may add or take items meanwhile."""
    items = []
    with suppress(IndexError):
        while True:
            items.append(queue.popleft())
    return items


async def _errors_of(calls: Iterable[Awaitable[None]]) -> list[BaseException]:
    """Makes them together, so that an outage costs one timeout."""
    errors = [it for it in await asyncio.gather(*calls, return_exceptions=True) if it]
    for error in errors:
        if not isinstance(error, LeaseflowError):
            raise error
    return errors
