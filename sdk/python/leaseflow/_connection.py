"""One socket in the batched protocol, with any number of calls in flight.

Each call is sent once and ends once: with its return, or with an `OSError` after which it
may have arrived. The calls of one turn of the event loop leave in one write, so none waits
for a batch to fill.
"""

import asyncio

from ._frames import Body, Decoder, Operation, encode_call
from ._http import IDLE_TIMEOUT_S

# A worker answers every call in time, so a socket that stays silent for this long after one
# expired is dead, whatever TCP thinks.
SILENCE_MAX_S = 1.0


class Connection(asyncio.Protocol):
    def __init__(self, transport: asyncio.Transport) -> None:
        self.is_open = not transport.is_closing()
        self._loop = asyncio.get_running_loop()
        self._transport = transport
        self._decoder = Decoder()
        self._next_number = 0
        self._unsent: list[bytes] = []
        self._waiting: dict[int, tuple[asyncio.Future[Body], asyncio.TimerHandle]] = {}
        self._silence: asyncio.TimerHandle | None = None
        self._loop.call_later(IDLE_TIMEOUT_S, self._close_if_idle, 0)
        transport.set_protocol(self)

    def call(self, operation: Operation, timeout_s: float, told_ms: int) -> asyncio.Future[Body]:
        """We wait for `timeout_s`, and the worker may take `told_ms`."""
        number = self._next_number
        self._next_number += 1
        self._unsent.append(encode_call(number, told_ms, operation))
        if len(self._unsent) == 1:
            self._loop.call_soon(self._flush)
        future = self._loop.create_future()
        self._waiting[number] = future, self._loop.call_later(timeout_s, self._expire, number)
        return future

    def close(self, reason: str = "the client was closed") -> None:
        if not self.is_open:
            return
        self.is_open = False
        # A polite close would wait for a worker that may be paused.
        self._transport.abort()
        for number in list(self._waiting):
            if future := self._remove(number):
                future.set_exception(ConnectionError(reason))

    def data_received(self, data: bytes) -> None:
        if self._silence:
            self._silence.cancel()
            self._silence = None
        try:
            for number, body in self._decoder.read(data):
                if future := self._remove(number):
                    future.set_result(body)
        except (IndexError, ValueError):
            self.close("it sent a malformed frame")

    def eof_received(self) -> None:
        self.close("it closed the connection")

    def connection_lost(self, error: Exception | None) -> None:
        self.close(str(error or "it closed the connection"))

    def _flush(self) -> None:
        if self.is_open:
            self._transport.write(b"".join(self._unsent))
        self._unsent.clear()

    def _expire(self, number: int) -> None:
        if future := self._remove(number):
            future.set_exception(TimeoutError())
        if not self._silence:
            self._silence = self._loop.call_later(SILENCE_MAX_S, self.close, "it stopped answering")

    def _close_if_idle(self, last_number: int) -> None:
        if self._next_number == last_number and not self._waiting:
            self.close()
        elif self.is_open:
            self._loop.call_later(IDLE_TIMEOUT_S, self._close_if_idle, self._next_number)

    def _remove(self, number: int) -> asyncio.Future[Body] | None:
        """The call's future, unless it has ended or its task was cancelled."""
        if number not in self._waiting:
            return None
        future, timer = self._waiting.pop(number)
        timer.cancel()
        return None if future.done() else future
