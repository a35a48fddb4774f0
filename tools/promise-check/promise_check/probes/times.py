"""The times that the manual states. On a starved machine this cannot tell, and says so."""

import contextlib
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime

from ..lab import PROGRAM, ROOT, SCRATCH, SDK_PYTHON, until
from .cluster import MODULE, Cluster, Node, kill, send, start
from .expecting import expect, insist, timed

TRIES = 3
SLOW_SYNC_S = 0.3
QUERY = """import { query } from "leaseflow";
export const seen = query({ run: (tx) => tx.get("seen") ?? 0 });"""
WATCHER = """import itertools, sys, leaseflow
for seen in itertools.islice(leaseflow.Client(sys.argv[1:]).watch("seen"), 2): print(seen)"""


def expect_within(what: str, bound_s: float, times_s: list[float]) -> None:
    """Judges the median, so that one hiccup of the machine is not held against the program."""
    print(f"{what}: {', '.join(f'{it:.2f}' for it in times_s)} s, against {bound_s}")
    is_met = statistics.median(times_s) <= bound_s
    assert is_met or os.getloadavg()[0] < os.cpu_count(), f"too busy a machine to time: {what}"
    expect(f"{what} within {bound_s} s", is_met, times_s)


def commit_s(cluster: Cluster, key: str, worker: int) -> float:
    answer, took_s = timed(insist, cluster.run, "add", {"key": key}, os.urandom(8).hex(), worker)
    assert answer.status == 200, answer
    return took_s


def leader(cluster: Cluster) -> Node:
    return max(cluster.stores, key=groups_led)


def groups_led(node: Node) -> int:
    return len(re.findall(r"^leaseflow_store_leader{.*} 1", node.metrics(), re.MULTILINE))


@contextlib.contextmanager
def harmed(node: Node, number: signal.Signals) -> Iterator[None]:
    send(number, node)
    yield
    kill(node)
    start(node)
    assert until(node.is_ready, 60), f"{node.name} did not come back"
    # The grace that a fault earns wears off, and groups go home.
    time.sleep(5)


def failovers() -> None:
    cluster = Cluster()
    for what, number, bound_s in [
        ("a dead worker", signal.SIGKILL, 1),
        ("a paused worker", signal.SIGSTOP, 3),
        ("a dead leader", signal.SIGKILL, 0.5),
        ("a paused leader", signal.SIGSTOP, 1),
    ]:
        times_s = []
        for _ in range(TRIES):
            for _ in range(50):
                commit_s(cluster, "held", 0)
            with harmed(cluster.workers[0] if "worker" in what else leader(cluster), number):
                # New ids and keys fall in every group.
                keys = ["held", *(os.urandom(8).hex() for _ in range(8))]
                times_s.append(sum(commit_s(cluster, key, 1) for key in keys))
        expect_within(f"service is back after {what}", bound_s, times_s)


def slow_follower() -> None:
    """With one group of each kind, some node leads none."""
    cluster = Cluster("--store-flag=--journal-groups=1", "--store-flag=--record-groups=1")
    follower = min(cluster.stores, key=groups_led)
    kill(follower)
    follower.command.append(f"--sync-ms={SLOW_SYNC_S * 1000:.0f}")
    start(follower)
    assert until(follower.is_ready, 60), "the slow node did not come back"
    times_s = [commit_s(cluster, f"k{number}", number % 2) for number in range(20)]
    assert not groups_led(follower), "the slow node leads a group"
    expect_within("a commit passes a slow follower", SLOW_SYNC_S / 3, times_s)


def frozen_watch() -> None:
    cluster = Cluster(module=MODULE + QUERY)
    env = os.environ | {"PYTHONPATH": str(ROOT / "sdk/python")}
    words = [SDK_PYTHON, "-Bu", "-c", WATCHER, *cluster.urls]
    watcher = subprocess.Popen(words, env=env, stdout=subprocess.PIPE, text=True)
    assert watcher.stdout.readline() == "0\n"
    [watched] = until(
        lambda: [it for it in cluster.workers if "leaseflow_watches 1" in it.metrics()], 30
    )
    send(signal.SIGSTOP, watched)
    wrote_s = commit_s(cluster, "seen", 1 - cluster.workers.index(watched))
    (told, _), told_s = timed(watcher.communicate, timeout=60)
    expect("the watch has the write", told == "1\n", told)
    # The last second is for the next worker's answer, and for the watcher to exit.
    expect_within("a watch leaves a frozen worker", 10 + 1, [wrote_s + told_s])


def cuts() -> None:
    cluster, cuts_s, lags_s = Cluster(), [], []
    cluster.cli("archive", "start", f"file://{SCRATCH}/archive")
    words = [PROGRAM, "changes", "--follow", "--url", cluster.urls[0]]
    for line in subprocess.Popen(words, stdout=subprocess.PIPE, text=True).stdout:
        if resolved := json.loads(line).get("resolved"):
            cuts_s.append(datetime.fromisoformat(resolved).timestamp())
            lags_s.append(time.time() - cuts_s[-1])
            commit_s(cluster, "n", len(cuts_s) % 2)
        if len(cuts_s) == 20:
            break
    expect_within("a cut follows the last", 0.6, [b - a for a, b in itertools.pairwise(cuts_s)])
    expect_within("a cut is in the archive", 1.5, lags_s)


def revocations() -> None:
    cluster = Cluster(tls=True)

    def revoke_s(name: str) -> float:
        cluster.cli("tokens", "create", name, "--scopes", "read", worker=0)
        if name == "silent":
            send(signal.SIGSTOP, cluster.workers[1])
        return timed(cluster.cli, "tokens", "revoke", name, worker=0)[1]

    expect_within("a token is revoked", 0.5, [revoke_s(f"t{it}") for it in range(TRIES)])
    expect_within("so it is beside a silent worker", 3, [revoke_s("silent")])
