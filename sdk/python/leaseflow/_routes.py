"""Where runs end up, learned from the advice that comes with a forwarded one's answer.

Any worker takes any request, so a wrong route costs a hop and nothing else. Advice counts
only for a URL that the client was given, so the token goes nowhere new.
"""

import math
import re
from time import monotonic
from typing import NamedTuple

from ._frames import Advice, Operation
from ._worker import Worker

ROUTES_MAX = 1 << 16
# After this long a run goes its own way again, in case its key has cooled.
ROUTE_LIFETIME_S = 20
SEARCHED_CHARACTERS_MAX = 1024
# A string, with a colon after it if it names a member, or else some digits.
SCALAR = re.compile(r'"([^"\\]*(?:\\.[^"\\]*)*)"(:?)|([0-9]+)')


class Route(NamedTuple):
    worker: int
    strength: int
    learned_at: float


class Routes:
    def __init__(self, workers: list[Worker]) -> None:
        self._workers = workers
        self._indexes = {worker.url: index for index, worker in enumerate(workers)}
        self._failed_at = [-math.inf] * len(workers)
        # By workflow, member and value.
        self._learned: dict[str, dict[str, dict[str, Route]]] = {}
        self._count = 0

    def learn(self, advice: Advice) -> None:
        if not advice.url:
            retracted = self._learned.get(advice.workflow, {}).get(advice.member, {})
            self._count -= retracted.pop(advice.value, None) is not None
        index = self._indexes.get(advice.url.rstrip("/"))
        if index is None:
            return
        if self._count >= ROUTES_MAX:
            self._learned, self._count = {}, 0
        values = self._learned.setdefault(advice.workflow, {}).setdefault(advice.member, {})
        self._count += advice.value not in values
        values[advice.value] = Route(index, advice.strength, monotonic())

    def forget(self, index: int) -> None:
        """Drops every route to a worker that has failed a request."""
        self._failed_at[index] = monotonic()

    def choose(self, operation: Operation) -> int | None:
        """The index of the worker that the strongest route names.

        A run never waits for a connection to it, since others may reach a worker that this
        client cannot.
        """
        members = self._learned.get(operation.subject)
        if not members:
            return None
        values, best, stale_at = members.get(""), None, monotonic() - ROUTE_LIFETIME_S
        for string, colon, digits in SCALAR.findall(operation.args, 0, SEARCHED_CHARACTERS_MAX):
            if colon:
                values = members.get(string)
            elif values and (route := values.get(string or digits)):
                is_fresh = route.learned_at > max(stale_at, self._failed_at[route.worker])
                if is_fresh and (best is None or route.strength > best.strength):
                    best = route
        return best.worker if best and self._workers[best.worker].is_connected() else None
