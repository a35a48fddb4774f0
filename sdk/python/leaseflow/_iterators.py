"""What `events` gives. An iterator acknowledges only the events that it gave out itself.

Python's `for` does not close what it leaves. So a bare generator that is entered again, after a
`break` or an exception, would take that for the end of the handler. Here each `for` gets an
iterator of its own, with nothing in hand, over the same source.
"""

from collections.abc import AsyncGenerator, Generator
from typing import Any

from ._answers import Event
from ._events import InHand


class Events(Generator[Event, None, None]):
    def __init__(self, source: Generator[InHand, None, None]) -> None:
        self._source = source
        self._in_hand: InHand | None = None

    def __iter__(self) -> "Events":
        return Events(self._source)

    def send(self, _: None, /) -> Event:
        finished, self._in_hand = self._in_hand, None
        if finished:
            finished.go_past()
        self._in_hand = in_hand = next(self._source)
        return in_hand.event

    def throw(self, *error: Any) -> Event:
        self._in_hand = None
        return self._source.throw(*error).event

    def close(self) -> None:
        self._in_hand = None
        self._source.close()


class AsyncEvents(AsyncGenerator[Event, None]):
    def __init__(self, source: AsyncGenerator[InHand, None]) -> None:
        self._source = source
        self._in_hand: InHand | None = None

    def __aiter__(self) -> "AsyncEvents":
        return AsyncEvents(self._source)

    async def asend(self, _: None, /) -> Event:
        finished, self._in_hand = self._in_hand, None
        if finished:
            finished.go_past()
        self._in_hand = in_hand = await anext(self._source)
        return in_hand.event

    async def athrow(self, *error: Any) -> Event:
        self._in_hand = None
        return (await self._source.athrow(*error)).event

    async def aclose(self) -> None:
        self._in_hand = None
        await self._source.aclose()
