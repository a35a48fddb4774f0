"""The plan of a run on many machines, which all of them read from the same JSON file."""

import json
import ssl
import urllib.request
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path

STORE_PORT = 7500
WORKER_PORT = 7400
ARCHIVE_PORT = 9000
BUCKET = "kestrel"


@dataclass(frozen=True)
class Node:
    """A store node or a worker. Its peer port is the one after `port`."""

    name: str
    host: str
    zone: str
    port: int

    @property
    def url(self) -> str:
        return f"https://{self.host}:{self.port}"

    @property
    def peer(self) -> str:
        return f"{self.host}:{self.port + 1}"


@dataclass(frozen=True)
class Plan:
    """See docs/reference/many-machines.md for each field."""

    program: str
    minio: str
    certs: str
    folder: str
    cluster_id: str
    archive_secret: str
    stores: dict[str, list[str]]
    workers: dict[str, list[str]]
    workers_per_machine: int
    generators: list[str]
    archive: list[str]
    store_flags: list[str]
    worker_flags: list[str]
    bench_flags: list[str]

    @staticmethod
    def read(path: Path) -> "Plan":
        return Plan(**json.loads(path.read_text()))

    def store_nodes(self) -> list[Node]:
        """In zones by turns, so that each group is founded across them."""
        places = enumerate(by_turns(self.stores))
        return [Node(f"store-{index}", host, zone, STORE_PORT) for index, (host, zone) in places]

    def worker_nodes(self) -> list[Node]:
        """In zones by turns, in the order of their names, as `leaseflow bench` expects."""
        ports = range(WORKER_PORT, WORKER_PORT + 2 * self.workers_per_machine, 2)
        places = [(host, zone, port) for port in ports for host, zone in by_turns(self.workers)]
        return [Node(f"worker-{index:04}", *place) for index, place in enumerate(places)]

    def nodes_on(self, host: str) -> list[Node]:
        return [node for node in self.store_nodes() + self.worker_nodes() if node.host == host]

    def hosts_by_role(self) -> dict[str, list[str]]:
        return {
            "store": [host for host, _ in by_turns(self.stores)],
            "worker": [host for host, _ in by_turns(self.workers)],
            "generator": self.generators,
            "archive": self.archive,
        }

    def tls_dir(self, host: str) -> Path:
        return Path(self.certs, "nodes", host)

    def tls(self, host: str) -> ssl.SSLContext:
        """A node's certificate allows everything, so it needs no token."""
        context = ssl.create_default_context(cafile=self.tls_dir(host) / "ca.pem")
        context.load_cert_chain(self.tls_dir(host) / "node.pem")
        return context

    def get(self, host: str, url: str) -> bytes:
        with urllib.request.urlopen(url, timeout=2, context=self.tls(host)) as response:
            return bytes(response.read())

    def archive_url(self, host: str) -> str:
        """Spreads the machines over the archive's servers."""
        hosts = [host for hosts in self.hosts_by_role().values() for host in hosts]
        return f"http://{self.archive[hosts.index(host) % len(self.archive)]}:{ARCHIVE_PORT}"


def by_turns(zones: dict[str, list[str]]) -> list[tuple[str, str]]:
    """Each machine and its zone: the first of every zone, then the second, and so on."""
    rows = zip_longest(*zones.values())
    return [(host, zone) for row in rows for host, zone in zip(row, zones, strict=True) if host]
