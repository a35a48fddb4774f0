"""Stopping nodes, spoiling their folders, going on without one, and `dev`."""

import json
import os
import shutil
import signal
import subprocess
import time

from ..lab import PROGRAM, SCRATCH, call, together, until, write
from . import wire
from .cluster import MODULE, Cluster, kill, send, start
from .expecting import expect, insist, timed


def stopping():
    cluster = Cluster(workers=3)
    together(lambda _: cluster.run("add", {"key": "hot"}), range(300), 4)
    head = b"POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
    half_sent = head % (b"/v1/workflows/add", 99) + b"{"
    long_poll = head % (b"/v1/topics/t/receive", 16) + b'{"waitMs":60000}'
    held = [wire.send_unanswered(cluster.urls[0], data) for data in (half_sent, long_poll, b"")]

    def stops_in_time(node, trouble):
        send(signal.SIGTERM, node)
        _, took_s = timed(until, lambda: not node.is_alive(), 30)
        expect(f"a worker stops in four seconds {trouble}", took_s < 5, took_s)

    stops_in_time(cluster.workers[0], f"with {len(held)} calls in hand")
    expect("its writes are kept", cluster.value("hot", worker=1) == 300)
    send(signal.SIGSTOP, *cluster.stores)
    stops_in_time(cluster.workers[1], "with the store paused")
    cluster.cli("cluster", "down", "--dir", cluster.dir)
    have_ended = until(lambda: not any(node.is_alive() for node in cluster.nodes), 3)
    expect("`cluster down` stops paused nodes", have_ended)


def overwrite_files(folder, make_bytes):
    for file in folder.rglob("*"):
        if file.is_file():
            file.write_bytes(make_bytes())


SPOILERS = {
    "is gone": shutil.rmtree,
    "has lost its tables": lambda folder: shutil.rmtree(folder / "data/tables"),
    "has lost its log": lambda folder: shutil.rmtree(folder / "data/log"),
    "has only empty files": lambda folder: overwrite_files(folder, bytes),
    "has only junk": lambda folder: overwrite_files(folder, lambda: os.urandom(99)),
}


def folders():
    cluster = Cluster()
    cluster.run("add", {"key": "n"})
    node = cluster.stores[0]
    apart = {"lock_file": "lock", "listen": "127.0.0.1:7300", "peer_listen": "127.0.0.1:7301"}

    def refuses(what, **changes):
        words = node.command[1:]
        for flag, value in (apart | changes).items():
            words[words.index("--" + flag.replace("_", "-")) + 1] = value
        code = cluster.exit_code(*words, timeout=10)
        expect(f"{what} is refused", code == 1, code)

    refuses("a folder in use")
    kill(node)
    refuses("another node's folder", index=1)
    refuses("another cluster's folder", cluster_id="1234")
    refuses("a marker on a disk", marker_dir=SCRATCH / "marker")
    refuses("an open port beyond loopback", listen="0.0.0.0:7300")
    refuses("an open peer port beyond loopback", peer_listen="0.0.0.0:7301")
    modes = [folder.stat().st_mode & 0o077 for folder in (node.dir, node.dir / "data")]
    expect("only the owner can read a node's data", 0 in modes, modes)

    for what, spoil in SPOILERS.items():
        kill(node)
        spoil(node.dir)
        start(node)
        is_back = until(node.is_ready, 40)
        expect(f"a node comes back when its folder {what}", is_back, node.log()[-300:])
    kill(cluster.stores[1])
    expect("and it has the data", insist(cluster.get, "n", worker=1).field("value") == 1)


def giving_up():
    cluster = Cluster()
    stale, rebooted, _ = cluster.stores
    give_up = "go-on-without", 2, "--stores", stale.peer_address, "--accept-data-loss"
    expect("go-on-without is refused while nobody waits", cluster.exit_code(*give_up) == 1)

    def add(number):
        insist(cluster.run, "add", {"key": f"k{number % 500}"}, f"id-{number}", number % 2)

    def awaited():
        status = cluster.cli("status", "--json", check=False).stdout
        return json.loads(status or "{}").get("awaiting")

    kill(stale)
    together(add, range(2000), 8)
    kill(*cluster.stores)
    shutil.rmtree(rebooted.marker_dir)
    start(stale, rebooted)
    expect("status names the node that is awaited", until(lambda: awaited() == ["store-2"], 30))
    expect("nothing is served meanwhile", cluster.get("k1").status in (503, 504))
    expect("go-on-without is then taken", cluster.exit_code(*give_up) == 0)
    insist(cluster.get, "k1")
    whole = {f"k{number}": 4 for number in range(500)}
    expect("with the other disks intact, nothing is lost", cluster.export() == whole)


def dev():
    file, address = write("dev.ts", MODULE), "127.0.0.1:7300"

    def add(id):
        request = "POST", "/v1/workflows/add", {"key": "n"}, {"Idempotency-Key": id}
        return until(lambda: call(f"http://{address}", *request).field("result"), 30)

    for life in 1, 2, 3:
        words = [PROGRAM, "dev", file, "--dir", SCRATCH / "dev", "--listen", address]
        process = subprocess.Popen(words)
        counts = [add(f"id-{life}"), add("id-1")]
        expect("dev keeps keys and ids when it is killed", counts == [life, 1], counts)
        if life == 3:
            file.write_text("not a module")
            time.sleep(2)
            expect("a bad save leaves the last good one", add("id-4") == 4)
        process.kill()
        process.wait()
