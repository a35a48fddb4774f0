"""A bound on the attempts that are in flight. The rest wait their turn, with nothing sent.

Otherwise calls that start together would use up each other's time before any was read, and in
plain HTTP each would take a socket.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from time import monotonic


class Gate:
    def __init__(self, limit: Callable[[], float]) -> None:
        self._limit = limit
        self._inside = 0
        self._line: deque[asyncio.Future[bool]] = deque()

    def try_enter(self) -> bool:
        has_room = not self._line and self._inside < self._limit()
        self._inside += has_room
        return has_room

    async def enter(self, deadline: float, goes_first: bool) -> bool:
        """Whether its turn came in time. If so, it must `leave`."""
        loop = asyncio.get_running_loop()
        turn: asyncio.Future[bool] = loop.create_future()
        (self._line.appendleft if goes_first else self._line.append)(turn)
        timer = loop.call_later(deadline - monotonic(), _give_up, turn)
        self._admit()
        try:
            if await turn and monotonic() >= deadline:
                self.leave()
                return False
            return turn.result()
        except asyncio.CancelledError:
            if not turn.cancelled() and turn.result():
                self.leave()
            raise
        finally:
            timer.cancel()

    def leave(self) -> None:
        self._inside -= 1
        self._admit()

    def _admit(self) -> None:
        while self._line and self._inside < self._limit():
            if not (turn := self._line.popleft()).done():
                self._inside += 1
                turn.set_result(True)


def _give_up(turn: "asyncio.Future[bool]") -> None:
    if not turn.done():
        turn.set_result(False)
