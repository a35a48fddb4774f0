"""Clusters whose workers are on hosts of their own, and in which one machine's clock can be set."""

import os
import signal
import struct
import time

from ..lab import build_library, until, write
from .cluster import Cluster, Node, kill, send, start
from .security import ask

# The workers must have heard each other's clocks, and the store's, before one goes wrong.
SETTLING_S = 12


class Clock:
    """The wall clock of each process that is started with `env`."""

    def __init__(self) -> None:
        self.file = write("wrong.clock", "\0" * 16)
        libraries = f"{build_library('clock.c')} {build_library('time_of_day.c')}"
        self.env = {"LD_PRELOAD": libraries, "CLOCK_FILE": str(self.file)}

    def set(self, offset_s: int) -> None:
        with open(self.file, "r+b", buffering=0) as file:
            file.write(struct.pack("q", offset_s * 10**9))


def stop(*nodes: Node) -> None:
    send(signal.SIGTERM, *nodes)
    if not until(lambda: not any(node.is_alive() for node in nodes), 30):
        kill(*nodes)


def start_worker(cluster: Cluster, worker: Node, env: dict[str, str] | None = None) -> None:
    def is_ready() -> bool:
        if not worker.url.startswith("https"):
            return worker.is_ready()
        try:
            return ask(cluster, None, "GET /readyz", node=worker).status == 200
        except OSError:
            return False

    start(worker, env=env)
    assert until(is_ready, 90), f"{worker.name} did not come back"


def part_hosts(cluster: Cluster, first_clock: Clock | None = None) -> None:
    """Restarts each worker at an address of its own, since a host has one vote on the time."""
    stop(*cluster.workers)
    for number, worker in enumerate(cluster.workers):
        for flag in "--peer-listen", "--peer-advertise":
            at = worker.command.index(flag) + 1
            worker.command[at] = worker.command[at].replace("127.0.0.1", f"127.0.0.{number + 2}")
        start_worker(cluster, worker, first_clock.env if first_clock and number == 0 else None)


def restart_postgres(cluster: Cluster, clock: Clock) -> None:
    primary = cluster.stores[0]
    owner = os.stat(f"/proc/{primary.pid}")
    send(signal.SIGINT, primary)
    assert until(lambda: not primary.is_alive(), 60), "PostgreSQL did not stop"
    start(primary, env=clock.env, user=owner.st_uid, group=owner.st_gid, cwd="/")
    workers = range(len(cluster.workers))
    assert until(lambda: all(cluster.get("none", it).status == 404 for it in workers), 90)


def with_a_clock_for_postgres(workers: int = 3) -> tuple[Cluster, Clock]:
    cluster, clock = Cluster(workers=workers, stores=0), Clock()
    part_hosts(cluster)
    restart_postgres(cluster, clock)
    time.sleep(SETTLING_S)
    return cluster, clock


def with_a_clock_for_a_worker(**options: str | None) -> tuple[Cluster, Clock]:
    """A secured cluster of three workers. The clock is the first one's."""
    cluster, clock = Cluster(workers=3, tls=True, **options), Clock()
    part_hosts(cluster, clock)
    return cluster, clock
