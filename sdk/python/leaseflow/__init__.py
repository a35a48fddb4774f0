"""A Leaseflow client: `Client` blocks, and `AsyncClient` is for asyncio.

Both make ids, and retry under them on other workers until a deadline. The first is
the second on a thread of its own, so they cannot differ.
"""

from ._answers import (
    Aborted,
    AbortedError,
    AddressError,
    Committed,
    Event,
    GapError,
    LeaseflowError,
    Outcome,
    RefusedError,
    UnknownError,
)
from ._async import AsyncClient
from ._sync import Client

__all__ = [
    "Aborted",
    "AbortedError",
    "AddressError",
    "AsyncClient",
    "Client",
    "Committed",
    "Event",
    "GapError",
    "LeaseflowError",
    "Outcome",
    "RefusedError",
    "UnknownError",
]
