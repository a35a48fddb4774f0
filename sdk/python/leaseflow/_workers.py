"""Sending a request to one worker after another, until it has a lasting answer.

Every request here can be repeated safely. Once any copy may have arrived, only
an outcome settles it: a later refusal speaks for its own copy alone.

Nothing is sent to an address until it has answered as a worker does. So a wrong
address is told from a lost answer, and certainly had no effects.
"""

import math
import random
import time
from collections.abc import Generator
from dataclasses import replace
from typing import Any, TypeVar

from ._answers import AddressError, RefusedError, UnknownError, outcome_of
from ._http import Body, Exchange, Request, Worker

T = TypeVar("T")
# Yields seconds to sleep, or an exchange to make. It is sent that one's body, or its OSError.
Plan = Generator[Exchange | float, Any, T]

# How long the first worker gets. It doubles, so that slow work still finishes.
PATIENCE_FIRST_S = 1.0
GREETING_TIMEOUT_S = 2.0
# A worker is asked to give up at this share of our patience, so that we hear why.
WORKER_SHARE = 0.9
PAUSE_FIRST_S = 0.005
PAUSE_MAX_S = 0.5
# Overload outlasts a fault, and each retry adds to it.
OVERLOAD_PAUSE_FIRST_S = 0.1
OVERLOAD_PAUSE_MAX_S = 2.0
# A request leaves an overloaded worker after this many tries. The client stays, since
# moving all of its keys is more work for a cluster that has too much.
OVERLOAD_TRIES = 3
PASSING_CODES = ("overloaded", "unavailable", "timeout")


class Workers:
    def __init__(self, urls: list[str], token: str | None) -> None:
        if not urls:
            raise AddressError("bad_address", "no worker's URL was given")
        self.all = [Worker(url.strip()) for url in urls]
        self._headers = {"authorization": f"Bearer {token}"} if token else {}
        # Staying with one worker keeps this client's keys together. Clients start apart.
        self._preferred = random.SystemRandom().randrange(len(urls))

    def settle(
        self,
        request: Request,
        timeout_s: float,
        id: str | None = None,
        first_sent_ms: int | None = None,
    ) -> Plan[Body]:
        """Gives the body of an answer that is neither refused nor unknown."""
        deadline = time.monotonic() + timeout_s
        patience_s, pause_s, is_in_doubt = PATIENCE_FIRST_S, PAUSE_FIRST_S, False
        failures: dict[Worker, str] = {}
        overloads = 0
        while True:
            index = (self._preferred + overloads // OVERLOAD_TRIES) % len(self.all)
            worker = self.all[index]
            body = yield from self._attempt(worker, request, patience_s, deadline)
            if body.get("status") not in ("refused", "unknown"):
                return body
            status, code, message = body["status"], body["code"], body["message"]
            # This refusal speaks for every copy, since the id belongs to another request.
            if code == "id_reused":
                original = body.get("original")
                raise RefusedError(code, message, outcome_of(original) if original else None)
            is_in_doubt |= status == "unknown"

            is_passing = status == "unknown" or code in PASSING_CODES
            if code == "overloaded":
                overloads += 1
                pause_s = min(max(pause_s, OVERLOAD_PAUSE_FIRST_S), OVERLOAD_PAUSE_MAX_S)
            elif is_passing:
                overloads, pause_s = 0, min(pause_s, PAUSE_MAX_S)
                # Requests that fail together move the preference only once.
                if self._preferred == index:
                    self._preferred = (index + 1) % len(self.all)
            failures[worker] = message
            jittered_s = pause_s * random.uniform(0.5, 1)
            is_out_of_time = time.monotonic() + jittered_s >= deadline
            if is_out_of_time or len(failures) == len(self.all):
                self._check_addresses(failures)
            if is_out_of_time or not is_passing:
                if is_in_doubt:
                    raise UnknownError(code, message, id, first_sent_ms)
                raise RefusedError(code, message)
            # A worker that has not been tried is no reason to wait.
            if len(failures) < len(self.all) and not worker.has_answered:
                continue
            yield jittered_s
            pause_s *= 2
            if code == "timeout":
                patience_s *= 2

    def _check_addresses(self, failures: dict[Worker, str]) -> None:
        # A cluster that has answered before is worth waiting for.
        if not any(worker.has_answered for worker in self.all):
            places = ", or at ".join(failures.values())
            advice = "check the address, and that the worker is running"
            raise AddressError("bad_address", f"cannot reach a worker at {places}; {advice}")

    def _attempt(
        self, worker: Worker, request: Request, patience_s: float, deadline: float
    ) -> Plan[Body]:
        """Gives the answer's body, or one that stands for there being none."""
        if not worker.has_answered:
            # A worker is known by how it refuses a call that does not exist.
            greeting = Request("GET", "/v1/", self._headers)
            timeout_s = min(GREETING_TIMEOUT_S, deadline - time.monotonic())
            reply = yield Exchange(worker, greeting, timeout_s)
            if isinstance(reply, OSError):
                return _silence("refused", worker, reply)
            if reply.get("status") != "refused":
                return _silence("refused", worker, OSError("it is not a Leaseflow worker"))
            worker.has_answered = True

        timeout_s = max(0, min(patience_s, deadline - time.monotonic()))
        told = {"leaseflow-timeout-ms": str(math.ceil(timeout_s * WORKER_SHARE * 1000))}
        request = replace(request, headers=self._headers | request.headers | told)
        reply = yield Exchange(worker, request, timeout_s)
        if isinstance(reply, dict):
            return reply
        may_have_arrived = not isinstance(reply, ConnectionRefusedError)
        return _silence("unknown" if may_have_arrived else "refused", worker, reply)


def _silence(status: str, worker: Worker, error: OSError) -> Body:
    is_late = isinstance(error, TimeoutError)
    reason = "it did not answer in time" if is_late else error
    code = "timeout" if is_late else "unavailable"
    return {"status": status, "code": code, "message": f"{worker.origin}: {reason}"}
