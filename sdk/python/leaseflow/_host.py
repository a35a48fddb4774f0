"""The workers behind one URL: one for each address of its host.

Each is still checked against the URL's name, and only the name server adds one. Nothing is sent to
an address until it has answered as a worker does. So a wrong address is told from a lost answer,
and certainly had no effects.
"""

import asyncio
import math
import random
import socket
from time import monotonic

from ._frames import Body
from ._http import IDLE_TIMEOUT_S
from ._worker import GREETING_TIMEOUT_S, Worker

LOOKUP_INTERVAL_S = 10.0
LOOKUP_INTERVAL_AFTER_FAILURE_S = 1.0
# How long an address has to itself, before the next is greeted beside it.
HEAD_START_S = 0.25

# Processes that were forked or seeded alike must still choose apart.
_random = random.SystemRandom()


class Host:
    def __init__(self, named: Worker, former: "Host | None" = None) -> None:
        """`former` is the same URL's in another event loop."""
        self._named = named
        # The addresses that were known before a rest, until the lookup after it ends.
        self._rested = former._known() if former else set()
        named.sighting.was_known = named.ip in self._rested
        # The preferred one is first.
        self._workers = [named] if named.ip else []
        # Those that the name no longer has, until their calls have had time to end.
        self._gone: dict[Worker, float] = {}
        # It gives any failure.
        self._lookup: asyncio.Task[Body | None] | None = None
        self._looked_up_at = -math.inf
        # What the last lookup that succeeded gave.
        self._ips: list[str] = []

    @property
    def has_answered(self) -> bool:
        """Whether any of its addresses ever has."""
        return self._named.has_url_answered

    @property
    def is_unexplored(self) -> bool:
        """Whether its name has yet to be looked up, at first or after a rest."""
        return not self._workers and (self._looked_up_at == -math.inf or bool(self._rested))

    @property
    def workers(self) -> list[Worker]:
        return self._workers

    @property
    def is_open(self) -> bool:
        return bool(self._workers) and self._workers[0].is_open

    def pick(self, shift: int) -> Worker | None:
        """The worker that is `shift` after the preferred one, if it has answered."""
        self._look_up_after(LOOKUP_INTERVAL_S)
        worker = self._workers[shift % len(self._workers)] if self._workers else None
        return worker if worker and worker.has_answered else None

    async def reach(self, shift: int, deadline: float) -> Worker | Body:
        """Greets one address after another from there. Gives the first to answer, or why none did."""
        asked = {self._named: self._lookup} if self._lookup else {}
        end = min(deadline, monotonic() + GREETING_TIMEOUT_S)
        while True:
            split = shift % (len(self._workers) or 1)
            in_turn = self._workers[split:] + self._workers[:split]
            following = next((it for it in in_turn if it not in asked), None)
            for worker in in_turn:
                if worker.has_answered and (worker is following or worker in asked):
                    if not self._workers[0].has_answered:
                        self._turn(self._workers.index(worker))
                    return worker
            if following:
                asked[following] = following.greet()
                end = min(deadline, monotonic() + GREETING_TIMEOUT_S)
            pending = [it for it in asked.values() if not it.done()]
            if not pending or (left_s := end - monotonic()) <= 0:
                break
            timeout_s = min(left_s, HEAD_START_S)
            await asyncio.wait(pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        ends = (
            task.result()
            if task.done() and not task.cancelled()
            else worker.silence("refused", TimeoutError())
            for worker, task in asked.items()
        )
        failures = [it for it in ends if it]
        code = "timeout" if any(it["code"] == "timeout" for it in failures) else "unavailable"
        message = ", or at ".join(it["message"] for it in failures)
        return {"status": "refused", "code": code, "message": message}

    def move_on_from(self, worker: Worker | None) -> None:
        """Requests that fail together move the preference only once."""
        if worker:
            worker.failed_at = monotonic()
            if worker in self._workers[:1]:
                self._turn(1)
        if self._workers:
            self._look_up_after(LOOKUP_INTERVAL_AFTER_FAILURE_S)

    def find(self, url: str) -> Worker | None:
        """The worker that knows itself by `url`, if it is one of these."""
        if url != self._named.url and all(it.ip_url != url for it in self._workers):
            return None
        self._look_up_after(LOOKUP_INTERVAL_S)
        found = [it for it in self._workers if url in (it.url, it.ip_url)]
        answered = next((it for it in found if it.has_answered), None)
        return answered or (_random.choice(found) if found else None)

    def close(self) -> None:
        if self._lookup:
            self._lookup.cancel()
            self._lookup = None
        for worker in [*self._workers, *self._gone]:
            worker.close()

    def _known(self) -> set[str]:
        if not self._workers:
            return self._rested
        return {it.ip for it in self._workers if it.sighting.is_known}

    def _turn(self, places: int) -> None:
        self._workers = self._workers[places:] + self._workers[:places]

    def _look_up_after(self, interval_s: float) -> None:
        """No call waits for a lookup while there are addresses, and one that fails leaves them."""
        if self._named.ip or (self._lookup and not self._lookup.done()):
            return
        age_s = monotonic() - self._looked_up_at
        if age_s > IDLE_TIMEOUT_S:
            # After so long a rest the name may have moved, so calls wait to hear.
            self._rested = self._known()
            self._adopt([])
        if age_s >= interval_s or not self._workers:
            self._lookup = asyncio.create_task(self._look_up())

    async def _look_up(self) -> Body | None:
        failure = None
        try:
            self._ips = await _addresses_of(self._named.name)
        except (OSError, UnicodeError) as error:
            failure = self._named.silence("refused", error)
        self._adopt(self._ips)
        self._lookup, self._looked_up_at, self._rested = None, monotonic(), set()
        return failure

    def _adopt(self, ips: list[str]) -> None:
        """A new worker takes a random place, so each gets its share of the running clients."""
        known, now = {it.ip for it in self._workers}, monotonic()
        for worker in self._workers:
            if worker.ip not in ips:
                self._gone[worker] = worker.failed_at = now
        self._workers = [it for it in self._workers if it not in self._gone]
        for ip in dict.fromkeys(ips):
            if ip not in known:
                worker = self._named.at(ip)
                worker.sighting.was_known = ip in self._rested
                self._workers.insert(_random.randint(0, len(self._workers)), worker)
        for worker in [it for it, since in self._gone.items() if now - since > IDLE_TIMEOUT_S]:
            del self._gone[worker]
            worker.close()


async def _addresses_of(name: str) -> list[str]:
    try:
        found = await asyncio.get_running_loop().getaddrinfo(name, None, type=socket.SOCK_STREAM)
    except RuntimeError:
        # Names are looked up in a pool of threads, which closes when the main thread ends.
        # Some versions then start no other thread either, so the loop itself must wait.
        found = socket.getaddrinfo(name, None, type=socket.SOCK_STREAM)
    return [_spelled(*address) for *_, address in found]


def _spelled(ip: object, _port: object, _flow: object = 0, zone: object = 0) -> str:
    return f"{ip}%{zone}" if zone else str(ip)
