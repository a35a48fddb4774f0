"""A small cluster from `leaseflow cluster up`, whose nodes can be killed, paused and started."""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..lab import PACKAGE, PROGRAM, SCRATCH, call, cli, shell, until, write

MODULE = (PACKAGE / "probes/workflows.js").read_text()
SMALL = ["--worker-flag=--threads=2", "--worker-flag=--cache-mib=32"]
SMALL_STORES = ["--store-flag=--threads=2", "--store-flag=--cache-mib=64"]

cluster_numbers = itertools.count()


def json_lines(pairs):
    return "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in pairs)


class Node:
    def __init__(self, described, logs):
        self.name, self.role, self.pid = described["name"], described["role"], described["pid"]
        self.command, self.url = described["command"], described.get("url")
        self.addresses = described.get("http_address"), described.get("peer_address")
        self.peer_address = described.get("peer_address")
        self.dir = Path(described["dir"]) if described.get("dir") else None
        self.marker_dir = described.get("marker_dir")
        self.log_file = logs / f"{self.name}.log"

    def is_alive(self):
        """A zombie's other threads may still hold its locks and ports."""
        process = Path(f"/proc/{self.pid}")
        try:
            state = (process / "stat").read_text().rsplit(") ", 1)[1][0]
            return state != "Z" or len(os.listdir(process / "task")) > 1
        except OSError:
            return False

    def is_ready(self):
        return call(self.url, "GET", "/readyz").status == 200

    def metrics(self) -> str:
        return call(self.url, "GET", "/metrics").body

    def log(self):
        return self.log_file.read_text(errors="replace")


def send(number, *nodes):
    for node in nodes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(node.pid, number)


def kill(*nodes):
    send(signal.SIGKILL, *nodes)
    until(lambda: not any(node.is_alive() for node in nodes), 10)


def start(*nodes, env=None, **options):
    for node in nodes:
        with open(node.log_file, "a") as log:
            process = subprocess.Popen(
                node.command, stdout=log, stderr=log, env=os.environ | (env or {}), **options
            )
        threading.Thread(target=process.wait, daemon=True).start()
        node.pid = process.pid


class Cluster:
    def __init__(self, *flags, workers=2, stores=3, tls=False, module=MODULE, program=PROGRAM):
        """With no stores, it runs on PostgreSQL. With no module, nothing is deployed."""
        number = next(cluster_numbers)
        self.program, self.dir = program, SCRATCH / f"cluster-{number}"
        words = ["cluster", "up", "--dir", self.dir, "--base-port", 7400 + 2000 * number]
        words += ["--stores", stores, *SMALL_STORES] if stores else ["--postgres", 1]
        words += ["--workers", workers, *SMALL, *flags, *(["--tls"] if tls else [])]
        shell(program, *words, cwd=SCRATCH, timeout=120)
        described = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        self.nodes = [Node(node, self.dir / "logs") for node in described]
        self.workers = [node for node in self.nodes if node.role == "worker"]
        self.stores = [node for node in self.nodes if node.role == "store"]
        self.urls = [node.url for node in self.workers]
        self.env = {"LEASEFLOW_URL": ",".join(self.urls)}
        if tls:
            self.authority = str(self.dir / "certs/ca.pem")
            self.admin_token = (self.dir / "admin.token").read_text().strip()
            self.env |= {"LEASEFLOW_TOKEN": self.admin_token, "LEASEFLOW_CA": self.authority}
        if module:
            self.deploy(module)

    def cli(self, *words, worker=None, **options):
        env = self.env if worker is None else self.env | {"LEASEFLOW_URL": self.urls[worker]}
        return cli(*words, env=env, program=self.program, **options)

    def exit_code(self, *words, **options):
        """None if the command was cut short by its `timeout`."""
        try:
            return self.cli(*words, check=False, **options).returncode
        except subprocess.TimeoutExpired:
            return None

    def deploy(self, source, *flags, **options):
        return self.cli("deploy", write("workflows.ts", source), *flags, **options)

    def load(self, pairs, **options):
        return self.cli("import", "-", input=json_lines(pairs), **options)

    def export(self, *flags):
        # Not `splitlines`, which would also part a key that has U+2028.
        rows = map(json.loads, self.cli("export", *flags).stdout.split("\n")[:-1])
        return {row["key"]: row["value"] for row in rows}

    def call(self, method, path, body=None, headers=None, worker=0, timeout=15):
        return call(self.urls[worker], method, path, body, headers, timeout)

    def run(self, name, arguments, id=None, worker=0, headers=None, timeout=15):
        now_ms = str(int(time.time() * 1000))
        naming = {"Idempotency-Key": id, "Leaseflow-First-Sent": now_ms} if id else {}
        headers = naming | (headers or {})
        return self.call("POST", f"/v1/workflows/{name}", arguments, headers, worker, timeout)

    def get(self, key, worker=0):
        return self.call("GET", "/v1/keys/" + urllib.parse.quote(key, safe=""), worker=worker)

    def value(self, key, worker=0):
        return self.get(key, worker).field("value")

    def receive(self, topic):
        return self.call("POST", f"/v1/topics/{topic}/receive", {}).field("events", [])

    @contextlib.contextmanager
    def faults(self):
        """Meanwhile, kills or pauses one worker or store node after another."""
        stop = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            harming = pool.submit(self.harm, stop)
            try:
                yield
            finally:
                stop.set()
                print(f"{harming.result()} faults")

    def harm(self, stop):
        count = 0
        while not stop.wait(random.uniform(1, 2) if count else 0.2):
            node, count = random.choice(self.nodes), count + 1
            if random.random() < 0.5:
                kill(node)
                time.sleep(random.random())
                start(node)
                until(node.is_ready, 30)
            else:
                send(signal.SIGSTOP, node)
                time.sleep(random.uniform(0.3, 3.5))
                send(signal.SIGCONT, node)
        return count
