"""Sending a request to one worker after another, until it has a lasting answer.

Every request here can be repeated safely. Once any copy may have arrived, only
an outcome settles it: a later refusal speaks for its own copy alone. So every failure leaves by
`_failure`, which is told of that doubt.
"""

import asyncio
import math
import random
import time

from ._answers import AddressError, LeaseflowError, RefusedError, UnknownError, outcome_of
from ._frames import Body, Operation
from ._gate import Gate
from ._home import Home
from ._host import Host
from ._http import Request
from ._routes import Routes
from ._worker import IDLE_LINKS_MAX, Worker

# How long the first worker gets. It doubles, so that slow work still finishes.
PATIENCE_FIRST_S = 1.0
# A call's own timeout may be infinite.
PATIENCE_MAX_S = 3600.0
# Of a call's time, the most that its first worker gets.
FIRST_SHARE_MAX = 0.75
PAUSE_FIRST_S = 0.005
PAUSE_MAX_S = 0.5
# Overload outlasts a fault, and each retry adds to it.
OVERLOAD_PAUSE_FIRST_S = 0.1
OVERLOAD_PAUSE_MAX_S = 2.0
# A request leaves an overloaded worker after this many tries. The client stays, since
# moving all of its keys is more work for a cluster that has too much.
OVERLOAD_TRIES = 3
# The retry budget: a bucket of tokens, of which each retry after `overloaded` that fails costs one.
TOKENS_AT_REST = 100.0
TOKENS_PER_OUTCOME = 0.1
# It drifts back to its rest in about this time, so a busy client has saved for a failover.
TOKEN_MEMORY_S = 10
PASSING_CODES = ("overloaded", "unavailable", "timeout")
# Attempts in flight while there is a batched connection. Python gets through these in a moment.
BATCHED_MAX = 4096
CROWDED = "its time ran out behind this client's other calls; make fewer at once"


class Workers:
    def __init__(self, all: list[Host], cluster: str = "") -> None:
        self.all = all
        self.home = Home(all, cluster)
        self._routes = Routes(all)
        # Staying with one worker keeps this client's keys together. Clients start apart.
        self._preferred = random.SystemRandom().randrange(len(all))
        self._tokens, self._drifted = TOKENS_AT_REST, time.monotonic()
        self._operations = Gate(
            lambda: BATCHED_MAX if all[self._preferred].is_open else IDLE_LINKS_MAX
        )
        self._requests = Gate(lambda: IDLE_LINKS_MAX)
        # These wait at the worker for events or a change, and so would keep each other out.
        self._receives = Gate(lambda: math.inf)
        # The patience that these have lately needed. A loop that began each call afresh would
        # hang up on a slow cluster for ever.
        # A history waits for the archive's next cuts.
        self._needed_s: dict[str | None, float] = {"events": 0, "changes": 0, "lines": math.inf}

    async def settle(self, request: Operation | Request, timeout_s: float) -> Body:
        """Gives the body of an answer that is neither refused nor unknown."""
        deadline = time.monotonic() + timeout_s
        patience_s, pause_s, is_in_doubt = PATIENCE_FIRST_S, PAUSE_FIRST_S, False
        if _is_watch(request):
            patience_s = timeout_s
        reads = request.reads if isinstance(request, Request) else None
        if reads in self._needed_s:
            patience_s = max(patience_s, min(self._needed_s[reads], timeout_s * FIRST_SHARE_MAX))
        failures: dict[Host, str] = {}
        overloads, has_met_silence = 0, False
        routed = self._routes.choose(request) if isinstance(request, Operation) else None
        gate = self._gate_for(request)
        # A call in doubt stays with it.
        cluster = ""
        while True:
            # With no token the last answer stands, for another pause.
            is_sent = overloads == 0 or self._add_tokens(-1)
            if is_sent and not (gate.try_enter() or await gate.enter(deadline, bool(failures))):
                raise _failure(request, is_in_doubt, "timeout", CROWDED)
            turn = overloads // OVERLOAD_TRIES
            index = ((routed.host if routed else self._preferred) + turn) % len(self.all)
            host, shift = self.all[index], turn // len(self.all)
            worker = host.pick(shift)
            if routed and turn == 0:
                worker = routed.worker
            if is_sent:
                sent, patience_s = time.monotonic(), min(patience_s, PATIENCE_MAX_S)
                try:
                    reached = worker or await host.reach(shift, deadline)
                    if not isinstance(reached, Worker):
                        body = reached
                    elif not is_in_doubt and self.home.passes_over(reached):
                        worker = reached
                        body = worker.silence("refused", OSError("its cluster is closed"))
                    elif is_in_doubt and reached.holds_back(request):
                        worker = reached
                        body = worker.silence("refused", OSError("it has no batched connection"))
                    else:
                        worker = reached
                        if not (is_in_doubt and cluster):
                            cluster = self.home.cluster_at(worker)
                        body = await worker.attempt(request, cluster, patience_s, deadline)
                        cluster = cluster or worker.sighting.cluster
                except Exception as error:
                    if not is_in_doubt:
                        raise
                    message = f"a retry failed: {error!r}"
                    raise _failure(request, is_in_doubt, "unavailable", message) from error
                finally:
                    gate.leave()
            if "advice" in body:
                self._routes.learn(body["advice"])
            if body.get("status") not in ("refused", "unknown"):
                self._add_tokens(TOKENS_PER_OUTCOME + (overloads > 0))
                # Finding no events is quick, and says nothing of how long it takes to lease some.
                if reads in ("events", "changes") and body.get(reads or ""):
                    self._needed_s[reads] = 2 * (time.monotonic() - sent)
                return body
            if isinstance(request, Operation):
                request = request._replace(is_new_id=False)
            status, code, message = body["status"], body["code"], body["message"]
            # This refusal speaks for every copy, since the id belongs to another request.
            if code == "id_reused":
                original = body.get("original")
                raise RefusedError(code, message, outcome_of(original) if original else None)
            is_in_doubt |= status == "unknown"

            is_passing = status == "unknown" or code in PASSING_CODES
            if code == "overloaded":
                overloads += is_sent
                pause_s = min(max(pause_s, OVERLOAD_PAUSE_FIRST_S), OVERLOAD_PAUSE_MAX_S)
            elif is_passing:
                routed, overloads, pause_s = None, 0, min(pause_s, PAUSE_MAX_S)
                host.move_on_from(worker)
                if worker:
                    self.home.note_failure(worker)
                # Requests that fail together move the preference only once.
                if self._preferred == index:
                    self._preferred = (index + 1) % len(self.all)
            failures[host] = message
            jittered_s = pause_s * random.uniform(0.5, 1)
            is_out_of_time = time.monotonic() + jittered_s >= deadline
            # Silence does not show that an address is wrong.
            has_met_silence |= code == "timeout"
            is_hopeless = is_out_of_time or (len(failures) == len(self.all) and not has_met_silence)
            # A cluster that has answered before is worth waiting for.
            if is_hopeless and not any(it.has_answered for it in self.all):
                raise _failure(request, is_in_doubt, "bad_address", _unreachable(failures))
            if is_out_of_time or not is_passing:
                raise _failure(request, is_in_doubt, code, message)
            # A worker that has not been tried is no reason to wait.
            if len(failures) < len(self.all) and not host.has_answered:
                continue
            await asyncio.sleep(jittered_s)
            pause_s *= 2
            if code == "timeout":
                patience_s *= 2
                if reads in self._needed_s:
                    self._needed_s[reads] = patience_s

    def _gate_for(self, request: Operation | Request) -> Gate:
        if isinstance(request, Operation):
            return self._receives if _is_watch(request) else self._operations
        return self._receives if request.reads == "events" else self._requests

    def _add_tokens(self, change: float) -> bool:
        """Does nothing if that would leave a debt."""
        now = time.monotonic()
        drift = min((now - self._drifted) / TOKEN_MEMORY_S, 1)
        self._tokens, self._drifted = self._tokens + (TOKENS_AT_REST - self._tokens) * drift, now
        is_covered = self._tokens + change >= 0
        self._tokens += change * is_covered
        return is_covered


def will_pass(error: LeaseflowError) -> bool:
    """Whether a loop goes on after it. If an unknown call's cause lasts, the next is refused."""
    return isinstance(error, UnknownError) or error.code in PASSING_CODES


def _unreachable(failures: dict[Host, str]) -> str:
    advice = "check the address, and that the worker is running"
    return f"cannot reach a worker at {', or at '.join(failures.values())}; {advice}"


def _is_watch(request: Operation | Request) -> bool:
    return isinstance(request, Operation) and request.verb == "watch"


def _failure(
    request: Operation | Request, is_in_doubt: bool, code: str, message: str
) -> LeaseflowError:
    if not is_in_doubt:
        return (AddressError if code == "bad_address" else RefusedError)(code, message)
    if isinstance(request, Operation):
        return UnknownError(code, message, request.id, request.first_sent_ms)
    return UnknownError(code, message)
