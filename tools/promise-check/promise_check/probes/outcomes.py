"""Ids, leases and clocks, and what is answered without a majority that has synced."""

import itertools
import random
import signal
import struct
import subprocess
import threading
import time
import urllib.parse

from ..lab import YEAR_SECONDS, build_library, together, until, write
from .cluster import Cluster, kill, send, start
from .expecting import expect, insist, timed

SAME_AS_JSON = [
    (b'{"a":1,"b":[2,"x"]}', b' { "b" : [2, "\\u0078"], "a" : 1 } '),
    (b'{"a":100}', b'{"a":1e2}'),
    (b'{"a":1}', b'{"a":1.0}'),
    (b"[0.5]", b"[5e-1]"),
    ('"é😀/"'.encode(), b'"\\u00e9\\ud83d\\ude00\\/"'),
    (b'{"a":1,"a":2}', b'{"a":2}'),
]
DIFFERENT_AS_JSON = [
    (b'{"a":1}', b'{"a":"1"}'),
    (b'{"a":null}', b"{}"),
    (b"[1,2]", b"[2,1]"),
    (b'{"a":1,"b":2}', b'{"a":2,"b":1}'),
    (b'["ab","c"]', b'["a","bc"]'),
    (b"[[1],2]", b"[[1,2]]"),
    (b"9007199254740992", b"9007199254740991"),
    (b"0.1", b"0.10000000000000002"),
    (b'{"a":1,"a":2}', b'{"a":2,"a":1}'),
    (b'{"a":{"b":1},"c":2}', b'{"a":{"b":1,"c":2}}'),
    (b"[]", b"{}"),
    (b"1e300", b"1e301"),
]
ODD_IDS = ["x" * 256, "a/cancel", "a", "a/b/", "%41", "..", "?q#f", '"\\', "redo:a", "~!+;,"]
ODD_IDS += ["timer-1-0123456789abcdef-0"]
# The first is a run with no id.
CALLS_THAT_NEED_THE_STORE = [
    ("POST", "/v1/workflows/add", {"key": "n"}),
    ("POST", "/v1/dry-runs/add", {"key": "n"}),
    ("POST", "/v1/outcomes/other/cancel", None),
    ("POST", "/v1/deployments/1/rollback", None),
    ("POST", "/v1/topics/t/receive", {}),
    ("POST", "/v1/topics/t/ack", {"ids": ["0" * 32]}),
    *(("GET", f"/v1/{path}", None) for path in ["keys/n", "keys?prefix=", "leases/n", "export"]),
    *(("GET", f"/v1/{path}", None) for path in ["outcomes/before", "backup", "dead-letters"]),
    *(("GET", f"/v1/{path}", None) for path in ["deployments", "tokens"]),
]
N = {"key": "n"}


def ids():
    cluster = Cluster()
    for number, (first, second) in enumerate(SAME_AS_JSON + DIFFERENT_AS_JSON):
        original = cluster.run("echo", first, f"id-{number}")
        again = cluster.run("echo", second, f"id-{number}", worker=1)
        if number < len(SAME_AS_JSON):
            is_marked = again.headers.get("Idempotent-Replayed") == "true"
            expect(f"{second} replays {first}", again.repeats(original) and is_marked, again)
        else:
            is_reused = again.status == 422 and again.field("original") == original.body
            expect(f"{second} is not {first}", is_reused, again)
    other = cluster.run("none", SAME_AS_JSON[0][0], "id-0")
    expect("another workflow is id_reused", other.status == 422, other)

    for id in ODD_IDS:
        first = cluster.run("add", N, id)
        path = "/v1/outcomes/" + urllib.parse.quote(id, safe="").replace(".", "%2E")
        later = [
            cluster.run("add", N, id, worker=1),
            cluster.call("GET", path, worker=1),
            cluster.call("POST", path + "/cancel"),
        ]
        replays = first.status == 200 and all(answer.repeats(first) for answer in later)
        expect(f"the id {id[:20]} replays", replays, later)
    for id in "x" * 257, "a b", "é":
        expect(f"the id {id[:20]} is refused", cluster.run("add", N, id).status in (400, 413))
    empty = cluster.run("add", N, headers={"Idempotency-Key": ""})
    expect("an empty id is refused, and not taken for none", empty.status == 400, empty)
    expect("each id ran once", cluster.value("n") == len(ODD_IDS), cluster.get("n"))

    only = 'import { workflow } from "leaseflow"; export const z = workflow({ run: () => 1 });'
    cluster.deploy(only, "--allow-removing")
    expect("a repeat outlives its workflow", cluster.run("add", N, "a", worker=1).status == 200)


def no_majority():
    cluster = Cluster()
    cluster.run("add", N, "before")
    majority = cluster.stores[1:]

    def ask(request):
        return timed(cluster.call, *request, {"Leaseflow-Timeout-Ms": "1000"})

    for number in signal.SIGSTOP, signal.SIGKILL:
        before, id = cluster.value("n"), f"during-{number}"
        send(number, *majority)
        answers = together(ask, CALLS_THAT_NEED_THE_STORE)
        for (_, path, _), (answer, took_s) in zip(CALLS_THAT_NEED_THE_STORE, answers):
            expect(f"{path} keeps to its timeout", took_s < 3, took_s)
            is_unknown = answer.field("status") == "unknown"
            is_unsafe = path.endswith(("workflows/add", "rollback"))
            statuses = (500,) if is_unknown and is_unsafe else (503, 504)
            is_turned_away = answer.status in statuses or path.endswith("ack")
            expect(f"{path} gives no answer from a minority", is_turned_away, answer)
        named = cluster.run("add", N, id, headers={"Leaseflow-Timeout-Ms": "500"})
        expect("a request with an id is unknown", named.field("status") == "unknown", named)
        status = cluster.cli("status", check=False)
        expect("status needs no majority", "store-1" in status.stdout, status)
        code, took_s = timed(cluster.exit_code, "run", "none", "--timeout-ms", 1000)
        expect("`run` exits with 4 in time", code == 4 and took_s < 4, (code, took_s))

        if number == signal.SIGSTOP:
            send(signal.SIGCONT, *majority)
        else:
            start(*majority)
        insist(cluster.run, "add", N, id, worker=1)
        gained = insist(cluster.get, "n").body["value"] - before
        possible = (1, 2) if answers[0][0].field("status") == "unknown" else (1,)
        expect("the id ran once, and a refusal not at all", gained in possible, gained)


def syncs():
    """If every sync takes two seconds on a majority, or fails, so does a commit."""
    cluster = Cluster()
    for harm in "delay_enter=2000000", "error=EIO":
        insist(cluster.run, "add", N)
        strace = ["strace", "-fqq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
        strace += ["-e", f"inject=fsync,fdatasync:{harm}", "-p"]
        tracers = [subprocess.Popen([*strace, str(node.pid)]) for node in cluster.stores[1:]]
        time.sleep(1)
        patient = {"Leaseflow-Timeout-Ms": "5000"}
        answer, took_s = timed(cluster.run, "add", N, harm, headers=patient)
        has_waited = harm != "error=EIO" and took_s > 1.9
        expect(f"no commit outruns {harm}", answer.status != 200 or has_waited, (answer, took_s))
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
        expect("it commits once syncs work", insist(cluster.run, "add", N, harm).status == 200)


def leases():
    cluster, keys = Cluster(workers=3), [f"k{number}" for number in range(8)]
    cluster.load((key, 0) for key in keys)

    def use(worker):
        while True:
            time.sleep(random.uniform(0, 3))
            for key in keys:
                cluster.run("add", {"key": key}, worker=worker, timeout=2)

    def watch(key):
        seen, end = [{"token": 0, "holder": None}], time.monotonic() + 45
        while time.monotonic() < end:
            lease = cluster.call("GET", f"/v1/leases/{key}", worker=random.randrange(3), timeout=1)
            if lease.status == 200:
                seen.append(lease.body)
            time.sleep(0.02)
        return seen

    def is_in_order(old, new):
        has_moved = old["holder"] and new["holder"] and old["holder"] != new["holder"]
        return new["token"] > old["token"] if has_moved else new["token"] >= old["token"]

    for worker in range(3):
        threading.Thread(target=use, args=[worker]).start()
    with cluster.faults():
        steps = [step for seen in together(watch, keys) for step in itertools.pairwise(seen)]
    print(f"{len(steps)} lookups, {sum(old != new for old, new in steps)} changes")
    wrong = [step for step in steps if not is_in_order(*step)]
    expect("a lease's token rises with each change of holder", steps and not wrong, wrong[:4])


def clocks():
    """Each node's clock in turn jumps a year ahead, and then a year back."""
    cluster, library = Cluster(), str(build_library("clock.c"))
    files = {node: write(f"{node.name}.clock", "\0" * 16) for node in cluster.nodes}
    kill(*cluster.nodes)
    for node, file in files.items():
        start(node, env={"LD_PRELOAD": library, "CLOCK_FILE": str(file)})

    def set_clock(node, offset_s):
        with open(files[node], "r+b") as file:
            file.write(struct.pack("q", offset_s * 10**9))

    assert all(insist(cluster.get, "n", worker).status == 404 for worker in (0, 1))
    cluster.cli("id-window", "5s", "--yes")
    for worker in 0, 1:
        far = {"name": "far", "when": {"afterMs": 600_000}}
        insist(cluster.run, "set", far, f"far-{worker}", worker)
    jumps = itertools.product(cluster.nodes, [YEAR_SECONDS, -YEAR_SECONDS])
    for number, (node, offset_s) in enumerate(jumps):
        request = "add", {"key": f"n{number}"}, f"id-{number}"
        first_sent = {"Leaseflow-First-Sent": str(int(time.time() * 1000))}
        insist(cluster.run, *request, headers=first_sent)
        set_clock(node, offset_s)
        for worker in [0, 1] * 3:
            cluster.run("emit", {"topic": "t", "value": number}, worker=worker)
            cluster.run(*request, worker, first_sent)
            time.sleep(0.4)
        set_clock(node, 0)
        count = insist(cluster.get, f"n{number}").field("value")
        expect(f"with {node.name} at {offset_s:+} s, an id runs once", count == 1, count)
    expect("no jump of one clock runs a timer early", cluster.get("rung/far").status == 404)

    events, emitted = set(), 12 * len(cluster.nodes)

    def have_all_come():
        events.update(event["id"] for event in cluster.receive("t"))
        return len(events) >= emitted

    until(have_all_come, 20)
    expect("every event comes", len(events) == emitted, len(events))
    near = insist(cluster.run, "set", {"name": "near", "when": {"afterMs": 0}}, "near")
    expect("new ids work afterwards", near.status == 200, near)
    expect("so do timers", until(lambda: cluster.get("rung/near").status == 200, 10))
    bare = cluster.run("none", 0, headers={"Idempotency-Key": "bare"})
    expect("an id needs its time", bare.status == 400, bare)
