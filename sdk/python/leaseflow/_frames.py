"""The bytes of the batched protocol, which docs/reference/batched-protocol.md specifies.

A return is decoded into the body that HTTP would have given, so nothing above knows
which way a call went. There is no I/O here.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

from ._json import from_json

Body = dict[str, Any]

UPGRADE = "leaseflow-batch/4"
LENGTH_BYTES = 4
FRAME_BYTES_MAX = 2 << 20
# Anything longer would hold up the calls behind it.
CALL_CHARACTERS_MAX = 64 << 10
RUN_WITH = b"\x08"
NEW_ID_MARK = b"\1"
VERBS = {"run": b"\0", "get": b"\1", "outcome": b"\2", "cancel": b"\3", "watch": RUN_WITH}
CODES = (
    "bad_request",
    "too_large",
    "unknown_workflow",
    "overloaded",
    "unavailable",
    "timeout",
    "id_expired",
    "unauthenticated",
    "forbidden",
    "id_reused",
    "invalid_arguments",
    "upgrade_pending",
)
ID_REUSED = "the id was first used with another workflow or other arguments"


class Operation(NamedTuple):
    """A call that is a transaction. `subject` is the workflow, the key or the id."""

    verb: str
    subject: str
    id: str | None = None
    first_sent_ms: int | None = None
    args: str = ""
    traceparent: str | None = None
    # The digest of the last result that a watch was given.
    seen: str = ""
    # The id was made up for this call, and no copy has been sent.
    is_new_id: bool = False


class Advice(NamedTuple):
    workflow: str
    member: str
    value: str
    url: str
    strength: int


def fits_frame(operation: Operation) -> bool:
    """A bad frame would end the connection for every call.

    So whatever is large or malformed is left to HTTP, where it is answered alone.
    """
    _, subject, id, first_sent_ms, args, _, _, _ = operation
    is_dated_well = (
        first_sent_ms is None or type(first_sent_ms) is int and 0 <= first_sent_ms < 2**64
    )
    return is_dated_well and len(subject) + len(args) + len(id or "") <= CALL_CHARACTERS_MAX


def encode_call(number: int, timeout_ms: int, operation: Operation) -> bytes:
    verb, subject, id, first_sent_ms, args, traceparent, seen, is_new_id = operation
    frame = _integer(number) + _integer(min(timeout_ms, 2**32 - 1))
    frame += (RUN_WITH if traceparent else VERBS[verb]) + _text(subject)
    if verb == "run":
        frame += _text(args) + b"\1" + _text(id or "")
    if verb == "watch":
        frame += _text(args) + b"\0\1" + _text(seen)
    elif verb != "get":
        frame += b"\0" if first_sent_ms is None else b"\1" + _integer(first_sent_ms)
    if traceparent:
        frame += b"\0" + _text(traceparent)
    if is_new_id:
        frame += NEW_ID_MARK
    return len(frame).to_bytes(LENGTH_BYTES, "little") + frame


def _integer(value: int) -> bytes:
    digits = []
    while value >= 128:
        digits.append(value & 127 | 128)
        value >>= 7
    digits.append(value)
    return bytes(digits)


def _text(text: str) -> bytes:
    encoded = text.encode()
    return _integer(len(encoded)) + encoded


class Decoder:
    """Splits a stream into returns.

    After an `IndexError` or a `ValueError`, the stream is of no more use.
    """

    def __init__(self) -> None:
        self._unread = b""
        self._frame = b""
        self._at = 0

    def read(self, data: bytes) -> Iterator[tuple[int, Body]]:
        """Each call's number and body. Any `Advice` is in the body, under "advice"."""
        data, end = self._unread + data, 0
        while (start := end + LENGTH_BYTES) <= len(data):
            length = int.from_bytes(data[end:start], "little")
            if length > FRAME_BYTES_MAX:
                raise ValueError("the frame is too long")
            if start + length > len(data):
                break
            end = start + length
            self._frame, self._at = data[start:end], 0
            number, body = self._integer(), self._answer()
            if self._integer():
                body["advice"] = Advice(
                    self._text(), self._text(), self._text(), self._text(), self._integer()
                )
            yield number, body
        self._unread = data[end:]

    def _answer(self) -> Body:
        variant = self._integer()
        if variant == 0:
            outcome = self._outcome()
            self._integer()  # Whether it was replayed.
            return outcome
        if variant == 1:
            return {}
        if variant == 2:
            return {"value": from_json(self._text())} if self._integer() else {}
        if variant == 3:
            refusal = {"status": "refused", "code": "id_reused", "message": ID_REUSED}
            return {**refusal, "original": self._outcome()}
        status = ("refused", "unknown")[variant - 4]
        return {"status": status, "code": CODES[self._integer()], "message": self._text()}

    def _outcome(self) -> Body:
        status = ("committed", "aborted")[self._integer()]
        if status == "committed":
            return {"status": status, "result": from_json(self._text())}
        return {"status": status, "code": self._text(), "message": self._text()}

    def _integer(self) -> int:
        value = shift = 0
        while True:
            byte = self._frame[self._at]
            self._at += 1
            if byte < 128:
                return value | byte << shift
            value |= (byte & 127) << shift
            shift += 7

    def _text(self) -> str:
        """One that overruns its frame is caught by the next read, since none comes last."""
        length = self._integer()
        self._at += length
        return self._frame[self._at - length : self._at].decode()
