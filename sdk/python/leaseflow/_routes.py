"""Where runs end up, learned from the advice that comes with a forwarded one's answer.

Any worker takes any request, so a wrong route costs a hop and nothing else. Advice counts
only for a URL that the client was given, or an address of its host, so the token goes
nowhere new.
"""

import re
from time import monotonic
from typing import NamedTuple

from ._frames import Advice, Operation
from ._host import Host
from ._worker import Worker

ROUTES_MAX = 1 << 16
# After this long a run goes its own way again, in case its key has cooled.
ROUTE_LIFETIME_S = 20
SEARCHED_CHARACTERS_MAX = 1024
# A string, with a colon after it if it names a member, or else some digits.
SCALAR = re.compile(r'"([^"\\]*(?:\\.[^"\\]*)*)"(:?)|([0-9]+)')


class Route(NamedTuple):
    host: int
    worker: Worker
    strength: int
    learned_at: float


class Routes:
    def __init__(self, hosts: list[Host]) -> None:
        self._hosts = hosts
        # By workflow, member and value.
        self._learned: dict[str, dict[str, dict[str, Route]]] = {}
        self._count = 0

    def learn(self, advice: Advice) -> None:
        if not advice.url:
            retracted = self._learned.get(advice.workflow, {}).get(advice.member, {})
            self._count -= retracted.pop(advice.value, None) is not None
        url = advice.url.rstrip("/")
        for index, host in enumerate(self._hosts):
            if worker := host.find(url):
                return self._keep(advice, Route(index, worker, advice.strength, monotonic()))

    def _keep(self, advice: Advice, route: Route) -> None:
        if self._count >= ROUTES_MAX:
            self._learned, self._count = {}, 0
        values = self._learned.setdefault(advice.workflow, {}).setdefault(advice.member, {})
        self._count += advice.value not in values
        values[advice.value] = route

    def choose(self, operation: Operation) -> Route | None:
        """The strongest route.

        A run never waits for a connection to its worker, since others may reach a worker that
        this client cannot.
        """
        members = self._learned.get(operation.subject)
        if not members:
            return None
        values, best, stale_at = members.get(""), None, monotonic() - ROUTE_LIFETIME_S
        for string, colon, digits in SCALAR.findall(operation.args, 0, SEARCHED_CHARACTERS_MAX):
            if colon:
                values = members.get(string)
            elif values and (route := values.get(string or digits)):
                is_fresh = route.learned_at > max(stale_at, route.worker.failed_at)
                if is_fresh and (best is None or route.strength > best.strength):
                    best = route
        return best if best and best.worker.is_connected() else None
