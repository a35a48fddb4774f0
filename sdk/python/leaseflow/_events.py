"""A loop over a topic's events. `lease_s` bounds one event, however many the loop has taken.

The loop takes about a second's work, under a lease that is longer than `lease_s` by the time that
it lets events wait. It gives an event out only within that time, so each has `lease_s` left.
It releases the events that it has not reached by then, for any consumer to take.

A handler may block the client's thread, so the loop reads the clock at each step.
`take`, `resume` and `InHand` are for the handler's thread, and the coroutines for the client's.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

from ._acks import GATHER_S, Acks, Passed
from ._answers import Event, RefusedError
from ._frames import Body

EVENTS_MAX = 10_000
LEASE_S_MAX = 12 * 3600
# A loop takes what it can handle in this time.
WORK_S = 1.0
# A few quick events say little about the next thousand.
GROWTH_MAX = 8
# How long after it was asked for an event may be given out. A slow cluster needs more.
WAIT_S_MIN = 1.5
WAIT_S_MAX = 60.0
# For the acknowledgement to arrive, and for the error of the store's clock.
MARGIN_S = 0.5

Receive = Callable[[str, int, float], Awaitable[Body]]


class Stopwatch:
    """The steady clock stops while a machine sleeps, and the wall clock may be set back."""

    def __init__(self) -> None:
        self._steady_s, self._wall_s = time.monotonic(), time.time()

    def elapsed_s(self) -> float:
        return max(time.monotonic() - self._steady_s, time.time() - self._wall_s)


class InHand:
    """An event that was given out. Only `go_past` acknowledges one."""

    def __init__(self, event: Event, passed: Passed) -> None:
        self.event, self._passed = event, passed
        self._is_put_off = False
        vars(event)["_retry"] = self._retry_in

    def go_past(self) -> None:
        """Its handler has finished with it."""
        del vars(self.event)["_retry"]
        if not self._is_put_off:
            self._passed.ids.append(self.event.id)

    def _retry_in(self, seconds: float) -> None:
        if self._passed.is_inherited():
            raise TypeError("retry_in must be called in the loop's own process")
        _check_range("retry_in's seconds", seconds, 0, LEASE_S_MAX)
        self._is_put_off = True
        self._passed.retries_in_hand[self.event.id] = self.event, math.ceil(seconds * 1000)


class Reader:
    def __init__(self, acks: Acks, receive: Receive, topic: str, most: int, lease_s: float) -> None:
        _check_range("max", most, 1, EVENTS_MAX)
        _check_range("lease_s", lease_s, 0.001, LEASE_S_MAX)
        self._acks, self._receive, self._most, self._lease_s = acks, receive, most, lease_s
        self._passed = Passed(topic)
        self._size, self._wait_s = 1, WAIT_S_MIN
        # Of the latest delivery: since it was asked for, how long it took to come, and how many of
        # its events have been given out. The first is `None` once the loop is done with it.
        self._asked: Stopwatch | None = None
        self._took_s = 0.0
        self._given = 0
        self._given_at_s = 0.0

    def take(self) -> InHand | None:
        """The next event, unless the loop must `refill` first."""
        if not self._is_fresh():
            return None
        try:
            event = self._passed.waiting.popleft()
        except IndexError:
            return None
        self._given, self._given_at_s = self._given + 1, time.monotonic()
        return InHand(event, self._passed)

    def resume(self) -> bool:
        """Comes after each event. Says whether to `hurry`: it was slow, or the timer is late."""
        if self._passed.is_inherited():
            self._passed, self._asked = Passed(self._passed.topic), None
        self._passed.put_down()
        since_s = min(self._given_at_s, self._passed.flushed_at_s + GATHER_S)
        return time.monotonic() > since_s + GATHER_S

    async def hurry(self) -> None:
        await self._acks.hurry(self._passed)

    async def refill(self) -> None:
        self._end_delivery()
        passed, asked_s = self._passed, self._lease_s + self._wait_s + MARGIN_S
        handled = await self._acks.send(passed)
        asked = Stopwatch()
        answer = await self._receive(passed.topic, self._size, min(asked_s, LEASE_S_MAX))
        await self._acks.keep(passed)
        if events := [event for event in events_of(answer) if event.id not in handled]:
            self._asked, self._took_s, self._given = asked, asked.elapsed_s(), 0
            passed.receipt = answer.get("receipt")
            passed.waiting.extend(events)
            self._flush_while_fresh()

    async def close(self) -> None:
        await self._acks.send_last(self._passed)

    def _is_fresh(self) -> bool:
        return self._asked is not None and self._asked.elapsed_s() < self._wait_s

    def _flush_while_fresh(self) -> None:
        """After that, the loop's next step is to refill, which flushes too."""
        if self._is_fresh():
            loop = asyncio.get_running_loop()
            self._passed.timer = loop.call_later(GATHER_S, self._flush_while_fresh)
        self._acks.flush(self._passed)

    def _end_delivery(self) -> None:
        if self._passed.timer:
            self._passed.timer.cancel()
        if self._asked:
            worked_s = max(self._asked.elapsed_s() - self._took_s, 0.001)
            fitting = int(self._given * WORK_S / worked_s)
            self._size = max(1, min(fitting, max(self._size, self._given * GROWTH_MAX), self._most))
            self._wait_s = min(max(2 * self._took_s + WORK_S, WAIT_S_MIN), WAIT_S_MAX)
            self._asked = None
        self._passed.release()


def events_of(answer: Body) -> list[Event]:
    return [
        Event(
            it["id"],
            it["value"],
            it.get("attempt", 1),
            it.get("emittedAtMs"),
            it.get("traceparent"),
        )
        for it in answer["events"]
    ]


def _check_range(what: str, number: float, least: float, most: float) -> None:
    if not (isinstance(number, (int, float)) and least <= number <= most):
        raise RefusedError("bad_request", f"{what} must be from {least} to {most}")
