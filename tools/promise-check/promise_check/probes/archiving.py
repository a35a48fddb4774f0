"""What the probes of the archive share: its folder, its status, and payments to look for."""

import itertools
import json
import time
from datetime import datetime, timezone
from typing import Any

from ..lab import SCRATCH, until
from .cluster import Cluster
from .expecting import insist

FOLDER = SCRATCH / "archive"
ARCHIVE = f"file://{FOLDER}"

payment_numbers = itertools.count()


def as_time(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds, timezone.utc):%Y-%m-%dT%H:%M:%S.%f}"[:-3] + "Z"


def status(cluster: Cluster, of: str = "archive") -> Any:
    """That of the `archive`, or of a `standby`."""
    text = until(lambda: cluster.cli(of, "status", "--json", check=False).stdout, 60)
    assert text, f"no {of} status"
    return json.loads(text)


def catch_up(cluster: Cluster, of: str = "archive") -> None:
    wanted_ms = time.time() * 1000 + 500
    assert until(lambda: (status(cluster, of)["latestMs"] or 0) > wanted_ms, 90), f"the {of} lags"


def lines(cluster: Cluster, *words: str, **options: Any) -> list[Any]:
    return list(map(json.loads, cluster.cli(*words, **options).stdout.splitlines()))


def pay(cluster: Cluster, count: int, pause_s: float = 0.1) -> dict[str, float]:
    """Gives when each was sent, by its id, which is also the key that it wrote."""
    sent_s = {}
    for number in itertools.islice(payment_numbers, count):
        id = f"payment:{number}"
        sent_s[id] = time.time()
        answer = insist(cluster.run, "add", {"key": id}, id)
        assert answer.status == 200, answer
        time.sleep(pause_s)
    return sent_s
