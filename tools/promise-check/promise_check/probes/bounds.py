"""Floods, and what they may take of memory, descriptors, disk and other clients' time."""

import json
import os
import random
import resource
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from ..lab import call, peak_mib, shell, together, until
from . import wire
from .cluster import Cluster, kill, send, start
from .expecting import expect, insist, timed

# The sum of a worker's bounds in docs/operations/overload.md, with the cache that it has here.
WORKER_MIB_MAX = 256 + 256 + 32 + 128 + 256 + 64 + 32 + 128


def memory():
    """Floods a worker with large answers that nobody reads, and requests that cannot finish."""
    cluster = Cluster(workers=1)
    url = cluster.urls[0]
    cluster.run("put", {"key": "big", "value": "x" * 65000})
    held = [wire.upgraded(url) for _ in range(60)]
    for connection in held:
        connection.sendall(wire.get_call("big", 10_000) * 1000)
    time.sleep(5)

    body = json.dumps({"key": "n", "pad": "x" * 1_000_000}).encode()
    head = b"POST /v1/workflows/add HTTP/1.1\r\nHost: localhost\r\nLeaseflow-Timeout-Ms: 60000\r\n"
    request = head + b"Content-Length: %d\r\n\r\n" % len(body) + body
    send(signal.SIGSTOP, *cluster.stores)
    held += together(lambda _: wire.send_unanswered(url, request), range(900), 32)
    send(signal.SIGCONT, *cluster.stores)
    time.sleep(3)

    peaks = {node.name: peak_mib(node.pid) for node in cluster.nodes}
    print(f"the most MiB: {peaks}")
    expect("a worker keeps within its bounds", 0 < peaks["worker-0"] < WORKER_MIB_MAX, peaks)
    for connection in held:
        connection.close()
    expect("it serves afterwards", insist(cluster.run, "add", {"key": "m"}, "after").status == 200)


def flood_the_hot_key(url):
    """Sends 50,000 runs in 20 s, and gives their statuses."""
    with wire.upgraded(url, 60) as connection, ThreadPoolExecutor(1) as pool:
        returns = connection.makefile("rb")
        reading = pool.submit(lambda: [wire.read_status(returns) for _ in range(50_000)])
        for _ in range(500):
            connection.sendall(wire.run_call("slow", "0", 10_000) * 100)
            time.sleep(0.04)
        error = reading.exception()
        expect("every request is answered", not error, error)
        return reading.result()


def overload():
    """One key is offered slow work for 20 s, many times what it can take."""
    cluster, waits_s = Cluster(), []
    end = time.monotonic() + 20
    with ThreadPoolExecutor(2) as pool:
        floods = pool.map(flood_the_hot_key, cluster.urls)
        while time.monotonic() < end:
            other = {"key": f"other-{len(waits_s)}"}
            answer, took_s = timed(cluster.run, "add", other, worker=len(waits_s) % 2)
            waits_s.append(took_s if answer.status == 200 else 99)
            time.sleep(0.05)
        statuses = [status for flood in floods for status in flood]
    commits = statuses.count(wire.COMMITTED)
    unknown = sum(status[0] == wire.UNKNOWN for status in statuses)
    median_s = sorted(waits_s)[len(waits_s) // 2]
    print(f"{commits} commits. Others waited {median_s:.3f} s, and {max(waits_s):.3f} at most")
    expect("the excess is answered `overloaded`", wire.OVERLOADED in statuses)
    expect("other keys do not wait out the backlog", median_s < 1, median_s)
    count = insist(cluster.get, "hot").body["value"]
    expect("no refusal ran", commits <= count <= commits + unknown, (commits, unknown, count))
    expect("the key is served afterwards", insist(cluster.run, "slow", 0, "after").status == 200)


def contend(cluster, workflow, choose_keys):
    """Keeps eight runs at each worker for 15 s. Gives the second and the status of each return."""
    began = time.monotonic()

    def load(url):
        seen = []
        with wire.upgraded(url, 60) as connection:
            returns = connection.makefile("rb")
            while time.monotonic() < began + 15:
                arguments = [json.dumps(choose_keys()) for _ in range(8)]
                calls = [wire.run_call(workflow, keys, 30_000) for keys in arguments]
                connection.sendall(b"".join(calls))
                for _ in calls:
                    status = wire.read_status(returns)
                    seen.append((int(time.monotonic() - began), status))
        return seen

    return [one for seen in together(load, cluster.urls) for one in seen]


def ping_pong():
    """Forty workers fight over one budget, and then over fifty keys that no workflow declares."""
    cluster = Cluster("--worker-flag=--threads=1", workers=40)
    fifty = [f"f{number}" for number in range(50)]
    for workflow, prefix, keys_each, choose_keys in [
        ("declared", "promo", 1, lambda: ["promo", f"w{random.randrange(10**6)}"]),
        ("undeclared", "f", 5, lambda: random.sample(fifty, 5)),
    ]:
        seen = contend(cluster, workflow, choose_keys)
        commits = [second for second, status in seen if status == wire.COMMITTED]
        others = {status for _, status in seen} - {wire.COMMITTED, wire.OVERLOADED}
        print(f"{workflow}: commits in each second: {list(map(commits.count, range(15)))}")
        is_steady = {second // 3 for second in commits} >= set(range(5))
        expect(f"{workflow}: work finishes in every 3 s", is_steady)
        expect(f"{workflow}: none times out", not others, others)
        total = sum(cluster.export("--prefix", prefix).values())
        expect(f"{workflow}: the keys count just the commits", total == len(commits) * keys_each)


def descriptors():
    cluster = Cluster()
    cluster.run("add", {"key": "n"})
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    kill(*cluster.nodes)
    for node in cluster.nodes:
        node.command = ["prlimit", "--nofile=600", *node.command]
    start(*cluster.nodes)
    insist(cluster.get, "n")
    held = []
    for address in (address for node in cluster.nodes for address in node.addresses * 400):
        held.append(socket.socket())
        held[-1].setblocking(False)
        held[-1].connect_ex(("127.0.0.1", int(address.split(":")[1])))
    time.sleep(8)
    expect("idle callers kill no node", all(node.is_alive() for node in cluster.nodes))
    expect("nor set data aside", not list(cluster.dir.glob("*/damaged-*")))
    for node in cluster.stores:
        expect(f"nor stop {node.name}", "stopped" not in node.log(), node.log()[-300:])
    for connection in held:
        connection.close()
    answer = insist(cluster.run, "add", {"key": "n"}, "after")
    expect("it serves afterwards", answer.field("result") == 2, answer)


def tables_mib(cluster):
    # A merge may delete a file beneath `du`.
    return int(
        shell("du", "-sm", cluster.stores[0].dir / "data/tables", check=False).stdout.split()[0]
    )


def expect_tables_to_shrink(cluster, before_mib, seconds):
    has_shrunk = until(lambda: tables_mib(cluster) < before_mib / 3, seconds)
    print(f"the tables went from {before_mib} MiB to {tables_mib(cluster)}")
    expect("the disk is given back", has_shrunk)


def forgotten_ids():
    cluster = Cluster(stores=1)

    def leave_an_outcome(number):
        insist(cluster.run, "echo", os.urandom(30000).hex(), f"id-{number}")

    together(leave_an_outcome, range(1000), 8)
    time.sleep(2)
    before_mib = tables_mib(cluster)
    cluster.cli("id-window", "2s", "--yes")
    expect_tables_to_shrink(cluster, before_mib, 90)


def deleted_keys():
    cluster, keys = Cluster(stores=1), [f"k{number}" for number in range(1000)]
    for key in keys:
        put = {"key": key, "value": os.urandom(30000).hex()}
        assert insist(cluster.run, "put", put).status == 200
    until(lambda: tables_mib(cluster) > 25, 60)
    before_mib = tables_mib(cluster)
    for key in keys:
        assert insist(cluster.run, "del", {"key": key}).status == 200
    expect_tables_to_shrink(cluster, before_mib, 180)


def reporting():
    """What metrics and logs take from clients, and an export that nobody reads."""
    cluster = Cluster()
    for number in range(400):
        cluster.run(f"unknown{number}", 0)
        cluster.run("code", f"abort('code{number}')")
        cluster.receive(f"t{number}")
        cluster.run("emit", {"topic": f"u{number}", "value": 1})
    time.sleep(3)
    series = "".join(call(url, "GET", "/metrics").body for url in cluster.urls).splitlines()
    for text, most in ("unknown1", 0), ('code="code', 32), ("backlog_events{", 256):
        count = sum(text in line for line in series)
        expect(f"no client adds series with `{text}` without bound", count <= most, count)

    cluster.run("code", "/* SECRET */ null.x", "failing")
    time.sleep(1)
    expect("a failure is logged", any("a workflow failed" in it.log() for it in cluster.workers))
    expect("arguments are never logged", not any("SECRET" in it.log() for it in cluster.nodes))

    cluster.load((f"k{number}", "x" * 1000) for number in range(50_000))
    with wire.connect(cluster.urls[0]) as idle:
        idle.sendall(b"GET /v1/export HTTP/1.1\r\nHost: localhost\r\n\r\n")
        time.sleep(1)
        expect("an export that is not being read gives way", len(cluster.export()) >= 50_000)
        looks_whole = idle.makefile("rb").read().endswith(b"\r\n0\r\n\r\n")
        expect("and is broken off before its last chunk", not looks_whole)
