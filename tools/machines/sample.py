"""Writes a line of JSON each second: what this machine and its nodes did in that second.

Counters are given as their change. `report.py` reads the lines.
"""

import contextlib
import json
import os
import random
import re
import shutil
import socket
import struct
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from plan import Node, Plan

# It accepts a connection and closes it, so that other machines can time the handshake.
ROUND_TRIP_PORT = 7399
ROUND_TRIPS_PER_SECOND = 5
# Where `tcpi_rtt` is in Linux's `struct tcp_info`.
RTT_OFFSET = 68
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# These are kept for each node. All the other metrics are added up over the machine.
OF_EACH_NODE = (
    "wait_seconds_count",
    "wait_seconds_sum",
    "finished_total",
    "overloaded_total",
    "process_cpu_seconds_total",
)
GAUGES = (
    "ready",
    "jobs",
    "journal_bytes",
    "archive_lag_seconds",
    "store_leader",
    "store_unapplied_entries",
    "store_table_bytes",
    "process_resident_memory_bytes",
)
SERIES = re.compile(r"^(?:leaseflow_)?(\w+)(?:\{.*\})? (\S+)$", re.MULTILINE)

Counts = dict[str, float]


class Changes:
    """Turns counters into their changes. A counter that falls was restarted."""

    def __init__(self) -> None:
        self.last: Counts = {}

    def of(self, counts: Counts) -> Counts:
        last, self.last = self.last, counts
        changes = {name: count - last.get(name, count) for name, count in counts.items()}
        return {name: change for name, change in changes.items() if change > 0}


def machine_counts() -> Counts:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    tick_ms = 1000 / os.sysconf("SC_CLK_TCK")
    counts: Counts = defaultdict(float)
    for state, count in zip(CPU_STATES, ticks, strict=True):
        counts[f"{state}_ms"] = int(count) * tick_ms
    for line in Path("/proc/diskstats").read_text().splitlines():
        _, _, disk, *fields = line.split()
        if Path("/sys/block", disk, "device").exists():
            counts["disk_read_kib"] += int(fields[2]) / 2
            counts["disk_written_kib"] += int(fields[6]) / 2
            counts["disk_busy_ms"] += int(fields[9])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *fields = line.replace(":", " ").split()
        counts[f"{device}:received_kib"] = int(fields[0]) // 1024
        counts[f"{device}:sent_kib"] = int(fields[8]) // 1024
        counts[f"{device}:sent_packets"] = int(fields[9])
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in snmp if line.startswith("Tcp:"))
    counts["dials"] = int(values[names.index("ActiveOpens")])
    counts["retransmits"] = int(values[names.index("RetransSegs")])
    return counts


def thread_counts() -> Counts:
    """Each thread's milliseconds on a core, and in the queue for one."""
    counts: Counts = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            process = read(f"/proc/{pid}/comm").partition("/")[0].strip()
            for task in os.listdir(f"/proc/{pid}/task"):
                thread = read(f"/proc/{pid}/task/{task}/comm").partition("/")[0]
                name = f"{process}/{thread.rstrip()}".rstrip("0123456789-:")
                ran_ns, queued_ns, _ = read(f"/proc/{pid}/task/{task}/schedstat").split()
                counts[f"{task} ran {name}"] = int(ran_ns) // 10**6
                counts[f"{task} queued {name}"] = int(queued_ns) // 10**6
    return counts


def read(path: str) -> str:
    """A third of the cost of `Path.read_text`, which adds up over hundreds of threads."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 256).decode(errors="replace")
    finally:
        os.close(descriptor)


def by_thread_name(changes: Counts) -> dict[str, Counts]:
    """Adds the threads of one name up, and keeps the time of the busiest."""
    names: dict[str, Counts] = defaultdict(lambda: defaultdict(float))
    for key, ms in changes.items():
        _, kind, name = key.split(" ", 2)
        names[name][kind] += ms
        if kind == "ran":
            names[name]["busiest"] = max(names[name]["busiest"], ms)
    return names


class Scraper:
    def __init__(self, plan: Plan, node: Node) -> None:
        tls = plan.tls(node.host)
        self.connection = HTTPSConnection(node.host, node.port, timeout=0.7, context=tls)
        self.changes = Changes()

    def scrape(self) -> Counts | None:
        try:
            self.connection.request("GET", "/metrics")
            text = self.connection.getresponse().read().decode()
        except (OSError, HTTPException):
            self.connection.close()
            return None
        totals: Counts = defaultdict(float)
        for name, value in SERIES.findall(text):
            if name in GAUGES or name.endswith(("_total", "_sum", "_count")):
                totals[name] += float(value)
        gauges = {name: totals.pop(name) for name in GAUGES if name in totals}
        return self.changes.of(totals) | gauges


def accept_for_ever() -> None:
    with socket.create_server(("", ROUND_TRIP_PORT)) as server:
        while True:
            server.accept()[0].close()


def time_round_trips(hosts: list[str], times_us: list[int]) -> None:
    """The kernel times each handshake, so this program's own delays do not count."""
    while True:
        time.sleep(1 / ROUND_TRIPS_PER_SECOND)
        address = (random.choice(hosts), ROUND_TRIP_PORT)
        with contextlib.suppress(OSError), socket.create_connection(address, 0.9) as connection:
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, RTT_OFFSET + 4)
            times_us.append(struct.unpack_from("I", info, RTT_OFFSET)[0])


def main(plan: Plan, host: str) -> None:
    roles = plan.hosts_by_role()
    others = [other for other in roles["store"] + roles["worker"] if other != host] or [host]
    round_trips_us: list[int] = []
    threading.Thread(target=accept_for_ever, daemon=True).start()
    threading.Thread(target=time_round_trips, args=(others, round_trips_us), daemon=True).start()
    scrapers = {node.name: Scraper(plan, node) for node in plan.nodes_on(host)}
    machine, threads, pool = Changes(), Changes(), ThreadPoolExecutor(len(scrapers) or 1)
    with Path(plan.folder, "results", "samples.jsonl").open("a") as samples:
        while True:
            time.sleep(1 - time.time() % 1)
            line: dict[str, object] = {"unix_s": round(time.time())}
            line["machine"] = machine.of(machine_counts())
            scraped = dict(zip(scrapers, pool.map(Scraper.scrape, scrapers.values()), strict=True))
            line["threads"] = by_thread_name(threads.of(thread_counts()))
            metrics: Counter[str] = Counter()
            for counts in scraped.values():
                metrics.update(counts)
            line["metrics"] = {name: round(value, 3) for name, value in metrics.items()}
            line["nodes"] = {
                node: counts and [round(counts.get(name, 0), 3) for name in OF_EACH_NODE]
                for node, counts in scraped.items()
            }
            line["round_trips_us"] = [round_trips_us.pop() for _ in range(len(round_trips_us))]
            line["disk_free_mib"] = shutil.disk_usage(plan.folder).free >> 20
            print(json.dumps(line, separators=(",", ":")), file=samples, flush=True)


if __name__ == "__main__":
    main(Plan.read(Path(sys.argv[1])), sys.argv[2])
