"""Which cluster a client talks to.

Two clusters know nothing of each other's ids, so one id would run in both. A client keeps to the
first cluster that it calls, and follows its URLs to another only once no address can be its own
cluster's. A call that is in doubt never follows.
"""

import math
from time import monotonic
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._host import Host
    from ._worker import Worker

# An address that is silent for less may only be restarting.
SILENCE_MAX_S = 30.0
# A balancer may have both clusters behind one address.
CHANGE_MAX_S = 1.0
# So such an address is also greeted this often, since that time may pass with nobody asking.
CHANGE_GREETINGS = 8


class Sighting:
    """What one address has said of its cluster. An id that is not known is empty."""

    def __init__(self) -> None:
        self.cluster = self._former = ""
        self.is_closed = False
        # Whether it has named its cluster in plain HTTP, and so checks a call's there.
        self.is_checking = False
        # Whether it had named a cluster before the client rested, or changed its event loop.
        self.was_known = False
        # Whether it has stopped counting as its cluster's.
        self._is_out = False
        self._silent_since, self._former_until = math.inf, -math.inf
        self._greetings_left = 0

    @property
    def is_known(self) -> bool:
        """Whether it is worth waiting for, if it falls silent."""
        return not self._is_out and (self.was_known or bool(self.cluster))

    def hear(self, cluster: str, is_closed: bool) -> None:
        if self.cluster and cluster != self.cluster:
            self._former = "" if self._is_out else self.cluster
            self._former_until, self._greetings_left = monotonic() + CHANGE_MAX_S, CHANGE_GREETINGS
        self.cluster, self.is_closed = cluster, is_closed
        self._is_out, self._silent_since = is_closed, math.inf

    def renew(self) -> None:
        """It has answered a greeting. An older worker names its cluster only in an upgrade."""
        self._greetings_left -= 1
        self._is_out, self._silent_since = not self.cluster or self.is_closed, math.inf

    def miss(self) -> None:
        """It has not answered a greeting. Time alone shows nothing, since nobody may have asked."""
        self._greetings_left -= 1
        now = monotonic()
        self._silent_since = min(self._silent_since, now)
        self._is_out |= not self.is_known or now - self._silent_since >= SILENCE_MAX_S

    def may_serve(self, cluster: str) -> bool:
        """An address that has never been asked may serve any."""
        if self._former == cluster and (
            self._greetings_left > 0 or monotonic() < self._former_until
        ):
            return True
        return self.cluster in ("", cluster) and not self._is_out


class Home:
    def __init__(self, hosts: "list[Host]", cluster: str = "") -> None:
        self.cluster = cluster
        self._hosts = hosts

    def passes_over(self, worker: "Worker") -> bool:
        """Whether a call that is not in doubt should try elsewhere.

        A closed cluster's answer would put it in doubt, and so keep it from an open one.
        """
        if not worker.sighting.is_closed:
            return False
        cluster = worker.sighting.cluster
        others = [
            it
            for it in self._workers()
            if it.sighting.may_serve(cluster) or differ(cluster, it.sighting.cluster)
        ]
        if not others and all(host.workers for host in self._hosts):
            return False
        # Any of them may have opened or closed since.
        for it in [worker, *others]:
            it.greet()
        return True

    def note_failure(self, worker: "Worker") -> None:
        """A run's answer does not say if its cluster has closed, which matters beside another."""
        if any(differ(worker.sighting.cluster, it.sighting.cluster) for it in self._workers()):
            worker.greet()

    def _workers(self) -> "list[Worker]":
        return [it for host in self._hosts for it in host.workers]

    def cluster_at(self, worker: "Worker") -> str:
        """The cluster for a call that is not in doubt, and has come to `worker`."""
        theirs = worker.sighting.cluster
        if differ(self.cluster, theirs):
            remaining = [it for it in self._workers() if it.sighting.may_serve(self.cluster)]
            if remaining or any(host.is_unexplored for host in self._hosts):
                # A later attempt goes by what they say.
                for it in remaining:
                    it.greet()
                return self.cluster
        self.cluster = theirs or self.cluster
        return self.cluster


def differ(cluster: str, other: str) -> bool:
    return cluster != other and bool(cluster and other)
