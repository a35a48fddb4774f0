"""Store nodes whose disks are small, nearly full or hung."""

import base64
import os
import random
import shutil
import signal
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from ..lab import SCRATCH, Answer, call, format_disk, mount_disk, shell, together, until
from .cluster import Cluster, Node, send
from .expecting import expect, insist

MODULE = """import { workflow } from "leaseflow";
export const put = workflow({
  keys: (documents) => Object.keys(documents),
  run: (tx, documents) => Object.entries(documents).forEach(([key, text]) => tx.put(key, text)),
});"""
LOG_MIB_A_GROUP = 256
RESERVE_MIB = 64


def give_disk(store: int, mib: int) -> Path:
    """Mounts a disk where the probe's first cluster will keep that store node's data."""
    image, folder = SCRATCH / f"store-{store}.disk", SCRATCH / f"cluster-0/store-{store}"
    folder.mkdir(parents=True)
    format_disk(image, f"{mib}M")
    mount_disk(image, folder)
    (folder / "lost+found").rmdir()
    folder.chmod(0o700)
    return folder


def fill(disk: Path, leave_mib: int) -> None:
    shell("sync", "--file-system", disk)
    length = shutil.disk_usage(disk).free - (leave_mib << 20)
    shell("fallocate", "--length", length, disk / "filler")


def cluster_of(*store_flags: str, stores: int = 3) -> Cluster:
    flags = [f"--store-flag=--{flag}" for flag in store_flags]
    return Cluster(*flags, "--worker-flag=--cache-mib=128", workers=1, stores=stores, module=MODULE)


def cluster_with_a_small_reserve() -> Cluster:
    return cluster_of("cache-mib=256", f"reserve-mib={RESERVE_MIB}", "record-groups=1")


def put(cluster: Cluster, numbers: Iterable[int], timeout_ms: int = 10_000) -> Answer:
    """Writes 60 KB that do not compress to each of these documents."""
    documents = {f"doc:{it}": base64.b64encode(os.urandom(45_000)).decode() for it in numbers}
    return cluster.run("put", documents, headers={"Leaseflow-Timeout-Ms": str(timeout_ms)})


def is_refused_for_room(answer: Answer) -> bool:
    return "nearly full" in str(answer.body)


def has_stopped(node: Node) -> bool:
    return "the store node has stopped" in node.log()


def status(node: Node) -> Answer:
    return call(node.url, "GET", "/v1/status", timeout=3)


def log_rewrite() -> None:
    """Clients keep rewriting 60 MB, on a disk of the size that the manual asks for."""
    disk, groups = give_disk(0, 4096), 8
    cluster = cluster_of("cache-mib=8192", f"record-groups={groups - 2}", stores=1)
    [node], log_mib = cluster.stores, [0]

    def look() -> bool:
        log_mib.append(int(shell("du", "-sm", disk / "data/log", check=False).stdout.split()[0]))
        return has_stopped(node)

    def write(_: int) -> None:
        for _ in range(1400):
            answer = put(cluster, random.sample(range(1000), 15))
            if look() or is_refused_for_room(answer):
                return

    together(write, range(2))
    # A rewrite that has begun goes on after writes are refused.
    until(look, 60)
    peak_mib = max(log_mib)
    expect("the log keeps to its bound", peak_mib <= groups * LOG_MIB_A_GROUP, f"{peak_mib} MiB")
    expect("a node does not fill its own disk and stop", not has_stopped(node), node.log()[-400:])


def snapshot_does_not_fit() -> None:
    """A node misses 300 MB of writes, and comes back with 200 MiB of disk."""
    disk = give_disk(2, 2048)
    cluster = cluster_with_a_small_reserve()
    level, _, behind = cluster.stores

    def applied(node: Node) -> Any:
        groups = status(node).field("groups")
        return next(group["applied_index"] for group in groups if group["name"] == "records-0")

    def seems_well() -> bool:
        return behind.is_ready() and cluster.exit_code("status", "--check") == 0

    send(signal.SIGSTOP, behind)
    for first in range(0, 5000, 10):
        answer = insist(put, cluster, range(first, first + 10))
        assert answer.status == 200, answer
    fill(disk, leave_mib=200)
    wanted = applied(level)
    send(signal.SIGCONT, behind)
    time.sleep(15)
    is_said_to_be_well, has = until(seems_well, 30), applied(behind)
    assert has < wanted, "the node caught up"
    seen = f"it has applied {has} of {wanted} entries"
    expect("a node that cannot catch up is not said to be ready", not is_said_to_be_well, seen)


def beside_a_hung_disk() -> None:
    """One node's disk hangs, so every write needs a second node, whose disk is nearly full."""
    small_disk, hung_disk = give_disk(1, 2048), give_disk(2, 1024)
    cluster = cluster_with_a_small_reserve()
    _, needed, hung = cluster.stores
    assert insist(put, cluster, range(10)).status == 200
    shell("fsfreeze", "--freeze", hung_disk)
    try:
        assert until(lambda: status(hung).field("hung_ms"), 60), "the hang was not noticed"
        fill(small_disk, leave_mib=RESERVE_MIB + 26)
        refusals = 0
        for number in range(10, 1210, 2):
            refusals += is_refused_for_room(put(cluster, [number, number + 1], 3000))
            if has_stopped(needed) or refusals == 50:
                break
            time.sleep(0.05)
        assert refusals or has_stopped(needed), "the disk never came near to being full"
        seen = f"{refusals} writes were refused"
        expect("writes are refused before a needed node fills", not has_stopped(needed), seen)
    finally:
        shell("fsfreeze", "--unfreeze", hung_disk)
