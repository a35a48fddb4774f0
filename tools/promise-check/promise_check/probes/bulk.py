"""What deals with many keys, while nodes fail: listings, imports, `each` and restores."""

import itertools
import json
import math
import random
import threading
import time
import urllib.parse

from ..lab import SCRATCH, together, until
from .cluster import Cluster, json_lines, kill
from .expecting import expect, insist

BAD_LINES = [
    "{",
    '{"key":"a"}',
    '{"key":1,"value":1}',
    json.dumps({"key": "k" * 513, "value": 1}),
    json.dumps({"key": "k", "value": "x" * 70000}),
]


class Churn:
    """Makes keys, deletes every other one, and aborts after writing some more."""

    def __init__(self, cluster):
        self.cluster = cluster
        # By key: when its put was acknowledged, its deletion sent, and that acknowledged.
        self.born, self.doomed, self.dead = {}, {}, {}

    def run(self, *request):
        return self.cluster.run(*request, worker=random.randrange(3), timeout=2)

    def work(self):
        for number in itertools.count():
            key = f"k/{random.random()}"
            if insist(self.run, "put", {"key": key, "value": 1}, f"put{key}").status == 200:
                self.born[key] = time.monotonic()
            self.run("code", f"tx.put('k/aborted{key}', 1); abort('no')")
            if number % 2:
                self.doomed[key] = time.monotonic()
                if insist(self.run, "del", {"key": key}, f"del{key}").status == 200:
                    self.dead[key] = time.monotonic()
            time.sleep(0.02)

    def lasting(self, began, ended):
        born = [key for key, at in list(self.born.items()) if at < began]
        return {key for key in born if self.doomed.get(key, math.inf) >= ended}

    def is_gone(self, key, began):
        return "aborted" in key or self.dead.get(key, math.inf) < began


def list_keys(cluster, is_reverse):
    """Asks any worker for each page."""

    def page_from(start):
        path = f"/v1/keys?prefix=k/&limit=1000&{manner}{start}"
        return cluster.call("GET", path, worker=random.randrange(3), timeout=3)

    manner = f"reverse={json.dumps(is_reverse)}&values={json.dumps(random.random() < 1 / 3)}"
    keys, start = [], ""
    while start is not None:
        page = insist(page_from, start).body
        keys += page["keys"]
        start = page["next"] and "&start=" + urllib.parse.quote(page["next"])
    return keys


def listing():
    cluster, old = Cluster(workers=3), {f"k/old-{number}" for number in range(3000)}
    cluster.load((key, 0) for key in old)
    churn, count, end = Churn(cluster), 0, time.monotonic() + 50
    for _ in range(6):
        threading.Thread(target=churn.work).start()
    spread = "stores", "spread", "--record-groups", 12, "--stores", cluster.stores[0].peer_address
    threading.Timer(15, cluster.exit_code, spread).start()
    with cluster.faults():
        while (began := time.monotonic()) < end:
            is_reverse, count = random.random() < 0.5, count + 1
            keys = list_keys(cluster, is_reverse)
            missing = (old | churn.lasting(began, time.monotonic())) - set(keys)
            extra = [key for key in keys if churn.is_gone(key, began)]
            expect("names come once, in order", keys == sorted(set(keys), reverse=is_reverse))
            expect("every lasting key is listed", not missing, missing)
            expect("no deleted or aborted key is", not extra, extra)
    print(f"{count} listings, beside {len(churn.born)} new keys and {len(churn.dead)} deletions")


def imports():
    cluster, exit_codes = Cluster(workers=3), []
    pairs = [(f"k{random.randrange(5000)}", number) for number in range(300_000)]
    for _ in range(3):
        with cluster.faults():
            done = cluster.load(pairs, check=False, timeout=300)
        exit_codes.append(done.returncode)
        expect("the later of two lines wins", done.returncode or cluster.export() == dict(pairs))
        pairs = [(key, value + 1) for key, value in reversed(pairs)]
    for number, bad in enumerate(BAD_LINES):
        good = [(f"b{number}/{place}", place) for place in range(9000)]
        lines = json_lines(good[:7001]) + bad + "\n" + json_lines(good[7001:])
        done = cluster.cli("import", "-", input=lines, check=False)
        expect(f"{bad:.20} is named", done.returncode == 1 and "7002" in done.stderr, done.stderr)
        kept = cluster.export("--prefix", f"b{number}/")
        expect(f"an import stops just at {bad:.20}", kept == dict(good[:7001]), len(kept))
    assert 0 in exit_codes, "no import got through the faults, so none was compared"


def each():
    cluster = Cluster(workers=3)
    keys = [f"w/{number}" for number in range(40_000)] + ["w/é ", "w/" + "x" * 500]
    cluster.load((key, 0) for key in keys)

    def ends(folder):
        words = "each", "w/", "--run", "add", "--id", "job", "--dir", folder
        return any(cluster.exit_code(*words, timeout=random.uniform(1, 6)) == 0 for _ in range(60))

    with cluster.faults():
        expect("two interrupted jobs with one id both end", all(together(ends, ["one", "other"])))
    expect("each key was done once", cluster.export("--prefix", "w/") == dict.fromkeys(keys, 1))


def restores():
    cluster, file, add = Cluster(), SCRATCH / "saved", ("add", {"key": "n"})
    cluster.load((f"k{number}", number) for number in range(200_000))
    first = cluster.run(*add, "kept")
    cluster.cli("backup", file)
    saved, data = cluster.export(), file.read_bytes()
    expect("only its owner can read a backup", file.stat().st_mode & 0o077 == 0)
    expect("a cluster with keys is refused", cluster.exit_code("restore", file) == 1)
    kill(*cluster.stores)
    code = cluster.exit_code("backup", file, "--timeout-ms", 1000)
    expect("a failed backup leaves the last", code == 1 and file.read_bytes() == data, code)
    kill(*cluster.nodes)

    fresh = Cluster(workers=3, module=None)
    for place in 0, len(data) - 1, *random.sample(range(len(data)), 10):
        flipped = data[:place] + bytes([data[place] ^ 1]) + data[place + 1 :]
        for damaged in data[:place], flipped:
            (SCRATCH / "damaged").write_bytes(damaged)
            expect(f"damage at {place} is found", fresh.exit_code("restore", "damaged") == 1)
    expect("before anything is written", not fresh.export())

    def restores_in_time():
        words = "restore", file, "--parallel", 1
        return fresh.exit_code(*words, timeout=random.uniform(0.3, 3)) == 0

    with fresh.faults():
        has_ended = until(restores_in_time, 120)
    expect("an interrupted restore goes on", has_ended and fresh.export() == saved, has_ended)
    expect("an id replays there", insist(fresh.run, *add, "kept").repeats(first))
    insist(fresh.run, *add, "later")
    fresh.exit_code("restore", file)
    expect("a finished restore changes nothing", fresh.value("n") == 2)
