#!/usr/bin/env python3
"""Does one machine's part in a run of Kestrel's target. Run the same command on every machine.

A machine that has no part in a command does nothing. See docs/reference/many-machines.md.
"""

import argparse
import contextlib
import json
import lzma
import os
import resource
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from urllib.parse import quote

from plan import ARCHIVE_PORT, BUCKET, Node, Plan

ARCHIVE_USER = "kestrel"
REGION = "us-east-1"
# Each object is on four of the archive's machines, and outlives any one of them.
ERASURE = {"MINIO_ERASURE_SET_DRIVE_COUNT": "4", "MINIO_STORAGE_CLASS_STANDARD": "EC:1"}
READY_PATIENCE_S = 120
LOG_BYTES_MAX = 2 << 20
STAGES = ("queue", "gather", "run", "commit")


class Machine:
    def __init__(self, plan: Plan, host: str) -> None:
        self.plan, self.host, self.folder = plan, host, Path(plan.folder)
        self.nodes = plan.nodes_on(host)
        for name in ("logs", "pids", "results"):
            (self.folder / name).mkdir(parents=True, exist_ok=True)

    def spawn(self, name: str, command: list[str], variables: dict[str, str]) -> None:
        if self.pid(name) is not None:
            return
        with (self.folder / "logs" / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                command,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.folder / "pids" / name).write_text(f"{process.pid} {stat(process.pid)[19]}")

    def pid(self, name: str) -> int | None:
        """That of a process which `spawn` started, if it is still the same one, and lives."""
        with contextlib.suppress(OSError):
            pid, started = (self.folder / "pids" / name).read_text().split()
            fields = stat(int(pid))
            if fields[19] == started and fields[0] != "Z":
                return int(pid)
        return None

    def signal(self, name: str, number: signal.Signals) -> None:
        if (pid := self.pid(name)) is not None:
            os.kill(pid, number)
            self.note(f"{number.name} {name}")

    def note(self, event: str) -> None:
        with (self.folder / "results" / "events.txt").open("a") as events:
            print(f"{time.time():.3f} {event}", file=events)

    def start_sampler(self, plan_path: Path) -> None:
        sampler = Path(__file__).with_name("sample.py")
        self.spawn("sampler", [sys.executable, str(sampler), str(plan_path), self.host], {})

    def start_archive(self) -> None:
        if self.host not in self.plan.archive:
            return
        drives = [f"http://{host}:{ARCHIVE_PORT}{self.folder}/s3" for host in self.plan.archive]
        variables = ERASURE | {
            "MINIO_ROOT_USER": ARCHIVE_USER,
            "MINIO_ROOT_PASSWORD": self.plan.archive_secret,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            # Without this it refuses a folder on the machine's root disk.
            "MINIO_CI_CD": "1",
        }
        self.spawn("minio", [self.plan.minio, "server", *drives], variables)
        if self.host == self.plan.archive[0]:
            curl = ["curl", "--silent", "--fail", "--aws-sigv4", f"aws:amz:{REGION}:s3"]
            curl += ["--user", f"{ARCHIVE_USER}:{self.plan.archive_secret}"]
            curl += ["--max-time", "5", "--output", os.devnull]
            curl += [f"http://{self.host}:{ARCHIVE_PORT}/{BUCKET}"]
            deadline = time.time() + READY_PATIENCE_S
            while subprocess.call([*curl, "--head"]) and subprocess.call([*curl, "-X", "PUT"]):
                if time.time() > deadline:
                    sys.exit("the archive's bucket cannot be made; see logs/minio.log")
                time.sleep(0.5)

    def start_nodes(self) -> None:
        plan, stores = self.plan, self.plan.store_nodes()
        for node in self.nodes:
            flags = ["--cluster-id", plan.cluster_id, "--zone", node.zone, "--name", node.name]
            flags += ["--stores", ",".join(store.peer for store in stores)]
            flags += ["--listen", f"0.0.0.0:{node.port}"]
            flags += ["--peer-listen", f"0.0.0.0:{node.port + 1}"]
            flags += ["--tls-dir", str(plan.tls_dir(self.host)), "--log-format", "json"]
            if node in stores:
                data = self.folder / "store"
                flags += ["--index", str(stores.index(node)), "--dir", str(data)]
                command = [plan.program, "store", *flags, *plan.store_flags]
                if not data.exists():
                    subprocess.run([*command, "--create"], check=True, capture_output=True)
            else:
                flags += ["--advertise", node.url, "--peer-advertise", node.peer]
                command = [plan.program, "worker", *flags, *plan.worker_flags]
            self.spawn(node.name, command, self.archive_variables())
            self.note(f"started {node.name}")
        with ThreadPoolExecutor(len(self.nodes) or 1) as pool:
            list(pool.map(self.await_ready, self.nodes))

    def await_ready(self, node: Node) -> None:
        deadline = time.time() + READY_PATIENCE_S
        while time.time() < deadline and self.pid(node.name) is not None:
            with contextlib.suppress(OSError):
                self.plan.get(self.host, f"{node.url}/readyz")
                return self.note(f"ready {node.name}")
            time.sleep(0.2)
        sys.exit(f"{node.name} is not ready; see logs/{node.name}.log")

    def archive_variables(self) -> dict[str, str]:
        return {
            "AWS_ACCESS_KEY_ID": ARCHIVE_USER,
            "AWS_SECRET_ACCESS_KEY": self.plan.archive_secret,
            "AWS_REGION": REGION,
            "AWS_ENDPOINT_URL": self.plan.archive_url(self.host),
            "AWS_ALLOW_HTTP": "true",
        }

    def client_variables(self) -> dict[str, str]:
        """Clients have a token, and no certificate of their own."""
        tls_dir, token = self.plan.tls_dir(self.host), self.folder / "token"
        # The last worker is not in the zone that the scenarios lose.
        variables = {"LEASEFLOW_URL": self.plan.worker_nodes()[-1].url}
        if not token.exists():
            name = f"generator-{self.plan.generators.index(self.host)}"
            create = [self.plan.program, "tokens", "create", name, "--scopes", "admin"]
            create += ["--tls-dir", str(tls_dir)]
            made = subprocess.check_output(create, env=os.environ | variables)
            token.touch(0o600)
            token.write_bytes(made)
        variables["LEASEFLOW_CA"] = str(tls_dir / "ca.pem")
        return variables | {"LEASEFLOW_TOKEN": token.read_text().strip()}

    def bench(self, name: str, arguments: list[str]) -> None:
        plan = self.plan
        if self.host not in plan.generators:
            return
        variables = self.client_variables()
        command = [plan.program, "bench", *arguments, *plan.bench_flags, "--json"]
        command += ["--url", variables["LEASEFLOW_URL"]]
        command += ["--store-urls", ",".join(store.url for store in plan.store_nodes())]
        command += ["--part", f"{plan.generators.index(self.host) + 1}/{len(plan.generators)}"]
        self.note(f"{name}: began {' '.join(arguments)}")
        with (self.folder / "results" / f"{name}.json").open("w") as report:
            run = subprocess.Popen(
                command,
                env=os.environ | variables,
                stdout=report,
                stderr=subprocess.PIPE,
                text=True,
            )
            (self.folder / "pids" / "bench").write_text(f"{run.pid} {stat(run.pid)[19]}")
            for line in run.stderr or []:
                print(line, end="", flush=True)
                self.note(f"{name}: {line.strip()}")
        self.note(f"{name}: ended with {run.wait()}")
        sys.exit(run.returncode)

    def command(self, arguments: list[str]) -> None:
        if self.host == self.plan.generators[0]:
            variables = os.environ | self.client_variables() | self.archive_variables()
            sys.exit(subprocess.call([self.plan.program, *arguments], env=variables))

    def kill_zone(self, zone: str, from_ms: int, to_ms: int) -> None:
        if any(node.zone == zone for node in self.nodes):
            sleep_until(from_ms)
            for node in self.nodes:
                self.signal(node.name, signal.SIGKILL)
            sleep_until(to_ms)
            self.start_nodes()

    def pause_holder(self, key: str, from_ms: int, to_ms: int) -> None:
        workers = [node for node in self.plan.worker_nodes() if node in self.nodes]
        if not workers:
            return
        # The generators ask at this moment too, and must see the same holder.
        sleep_until(from_ms - 1000)
        lease = self.plan.get(self.host, f"{workers[0].url}/v1/leases/{quote(key, safe='')}")
        holder = json.loads(lease)["holder"]
        if any(worker.name == holder for worker in workers):
            sleep_until(from_ms)
            self.signal(holder, signal.SIGSTOP)
            sleep_until(to_ms)
            self.signal(holder, signal.SIGCONT)

    def stop(self, prefixes: list[str]) -> None:
        for path in (self.folder / "pids").iterdir():
            if path.name.startswith(tuple(prefixes or [""])):
                self.signal(path.name, signal.SIGKILL)

    def collect(self, into: Path) -> None:
        """Copies the results and the end of each log, compressed."""
        files = {path.name: path.read_bytes() for path in (self.folder / "results").iterdir()}
        slow: dict[int, Counter[str]] = defaultdict(Counter)
        for path in (self.folder / "logs").iterdir():
            lines = [line for line in path.read_bytes().splitlines() if not add_slow(line, slow)]
            files[path.name] = b"\n".join(lines)[-LOG_BYTES_MAX:]
        sums = (json.dumps({"unix_s": second, "sums": sums}) for second, sums in slow.items())
        files["slow.jsonl"] = "\n".join(sums).encode()
        into.mkdir(parents=True, exist_ok=True)
        for name, text in files.items():
            (into / f"{name}.xz").write_bytes(lzma.compress(text, preset=1))


def add_slow(line: bytes, slow: dict[int, Counter[str]]) -> bool:
    """Adds a slow request's stages to its second, since a line for each is too much to copy."""
    if b'"a request was slow"' not in line or not line.endswith(b"}"):
        return False
    fields = json.loads(line)
    at = datetime.fromisoformat(fields["timestamp"].replace("Z", "+00:00")).timestamp()
    weight = 1 + fields.get("unlogged", 0)
    stages = {stage: round(weight * fields[f"{stage}_ms"]) for stage in STAGES}
    slow[int(at)].update(stages, count=weight)
    return True


def stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat, from the state on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def sleep_until(unix_ms: int) -> None:
    time.sleep(max(0.0, unix_ms / 1000 - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("host", help="this machine, as the plan names it")
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("certs", help="make every machine's certificate, once, before copying them")
    verbs.add_parser("up", help="start whatever is not running, and wait until it is ready")
    bench = verbs.add_parser("bench", help="send this generator's part of `leaseflow bench`")
    bench.add_argument("name", help="of the run, for its report")
    command = verbs.add_parser("command", help="run `leaseflow` on the first generator")
    for verb in (bench, command):
        verb.add_argument("arguments", nargs=argparse.REMAINDER)
    kill = verbs.add_parser("kill-zone", help="kill a zone's nodes, and later start them again")
    kill.add_argument("zone")
    pause = verbs.add_parser("pause-holder", help="stop the worker that holds a key, for a time")
    pause.add_argument("key")
    for verb in (kill, pause):
        verb.add_argument("from_ms", type=int, help="Unix ms")
        verb.add_argument("to_ms", type=int, help="Unix ms")
    stop = verbs.add_parser("stop", help="kill the processes that this script started")
    stop.add_argument("prefixes", nargs="*", help="of their names, such as worker or bench")
    verbs.add_parser("collect", help="copy results and logs").add_argument("into", type=Path)
    args = parser.parse_args()

    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    plan = Plan.read(args.plan)
    if args.verb == "certs":
        names = {f"{host}={host}" for hosts in plan.hosts_by_role().values() for host in hosts}
        sys.exit(subprocess.call([plan.program, "certs", "issue", "--dir", plan.certs, *names]))
    machine = Machine(plan, args.host)
    match args.verb:
        case "up":
            machine.start_sampler(args.plan)
            machine.start_archive()
            machine.start_nodes()
        case "bench":
            machine.bench(args.name, args.arguments)
        case "command":
            machine.command(args.arguments)
        case "kill-zone":
            machine.kill_zone(args.zone, args.from_ms, args.to_ms)
        case "pause-holder":
            machine.pause_holder(args.key, args.from_ms, args.to_ms)
        case "stop":
            machine.stop(args.prefixes)
        case "collect":
            machine.collect(args.into)


if __name__ == "__main__":
    main()
