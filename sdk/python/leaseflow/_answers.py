"""How a call can end."""

from dataclasses import dataclass, field
from typing import Any


@dataclass(frozen=True)
class Committed:
    """The workflow's writes are durable."""

    result: Any


@dataclass(frozen=True)
class Aborted:
    """The workflow had no effects."""

    code: str
    message: str


Outcome = Committed | Aborted


@dataclass(frozen=True)
class Event:
    """One delivery. `id` is the same each time that this event is delivered."""

    id: str
    value: Any
    attempt: int = field(default=1, compare=False)
    """1 at its first delivery, and one more each time that it comes again."""
    emitted_at_ms: int | None = field(default=None, compare=False)
    """When its request came. Dead letters and events from before cluster version 26 lack it."""
    traceparent: str | None = field(default=None, compare=False)
    """That request's, if it had one."""

    def retry_in(self, seconds: float) -> None:
        """Has a loop's event offered again after this time, and not acknowledged."""
        if "_retry" not in vars(self):
            raise TypeError("only the event that a loop has in hand has retry_in; use client.lease")
        vars(self)["_retry"](seconds)

    def __getstate__(self) -> dict[str, Any]:
        """A copy, as for another process, is in no loop's hand."""
        return {name: it for name, it in vars(self).items() if name != "_retry"}


def outcome_of(body: dict[str, Any]) -> Outcome:
    if body["status"] == "committed":
        return Committed(body["result"])
    return Aborted(body["code"], body["message"])


class LeaseflowError(Exception):
    """`code` is for programs, and `message` for people."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class AbortedError(LeaseflowError):
    """The workflow ran, and ended with no effects. This is final for its `id`."""

    def __init__(self, code: str, message: str, id: str | None = None) -> None:
        super().__init__(code, message)
        self.id = id


class RefusedError(LeaseflowError):
    """This call had no effects, and never will.

    With the code `id_reused`, `original` is the outcome of the id's first use,
    if the token may read it.
    """

    def __init__(self, code: str, message: str, original: Outcome | None = None) -> None:
        super().__init__(code, message)
        self.original = original


class AddressError(RefusedError):
    """No worker is at any of the URLs, so nothing was sent."""


class GapError(LeaseflowError):
    """The feed may lack some commits here. A reader that can do without goes on from `cursor`."""

    def __init__(self, code: str, message: str, cursor: str = "") -> None:
        super().__init__(code, message)
        self.cursor = cursor


class UnknownError(LeaseflowError):
    """It may have committed, or may yet. Run it again with this `id`, or cancel the id."""

    def __init__(
        self, code: str, message: str, id: str | None = None, first_sent_ms: int | None = None
    ) -> None:
        super().__init__(code, message)
        self.id = id
        self.first_sent_ms = first_sent_ms
