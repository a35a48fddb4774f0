#!/usr/bin/env python3
"""Says where the time went, from what `machine.py collect` gathered.

FOLDER has a folder for each machine, named as in the plan. Times are Unix seconds.
"""

import argparse
import json
import lzma
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any

from plan import Plan
from sample import CPU_STATES, OF_EACH_NODE

Json = dict[str, Any]
STAGES = ("gather", "run", "commit")
EVENT_COUNTS = (
    "wait_seconds_count",
    "overloaded_total",
    "timed_out_total",
    "queued_total",
    "forwards_total",
    "handoffs_total",
    "recoveries_total",
    "tenures_ended_total",
    "jobs",
)
# Waits after an event are held against this many seconds before it, and must be normal for so many.
CALM_S = 8
NORMAL_S = 3
THREADS_SHOWN = 9
# A machine has finished a phase once it has sent this share of all that it sends in it.
FINISHED_SHARE = 0.98


class Collected:
    def __init__(self, plan: Plan, folder: Path) -> None:
        self.plan, self.folder = plan, folder

    def lines(self, host: str, pattern: str) -> Iterable[Json]:
        for path in sorted((self.folder / host).glob(f"{pattern}.xz")):
            # A log may begin within a line, and the samples may end within one.
            for line in lzma.decompress(path.read_bytes()).splitlines():
                if line.startswith(b'{"') and line.endswith(b"}"):
                    yield json.loads(line)

    def samples(self, role: str, seconds: range) -> dict[str, list[Json]]:
        hosts = self.plan.hosts_by_role()[role]
        found = {
            host: [it for it in self.lines(host, "samples.jsonl") if it["unix_s"] - 1 in seconds]
            for host in hosts
        }
        return {host: samples for host, samples in found.items() if samples}


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else math.nan


def spread(values: Iterable[float], shares: Sequence[float] = (0.5, 0.9, 1)) -> str:
    kept = list(values)
    return " / ".join(f"{quantile(kept, share):.1f}" for share in shares)


def total(samples: Iterable[Json], field: str) -> dict[str, float]:
    sums: dict[str, float] = defaultdict(float)
    for sample in samples:
        for name, count in sample[field].items():
            sums[name] += count
    return sums


def cpu_share(counts: dict[str, float], *states: str) -> float:
    whole = sum(counts[f"{state}_ms"] for state in CPU_STATES)
    return 100 * sum(counts[f"{state}_ms"] for state in states) / (whole or math.nan)


def finite(value: float | None) -> float:
    return math.inf if value is None else value


def show_run(collected: Collected, name: str, step_s: int) -> None:
    """The generators' reports together. A p99 is the worst generator's, which bounds the whole."""
    hosts = collected.plan.generators
    reports = [it for host in hosts for it in collected.lines(host, f"{name}.json")]
    if not reports:
        sys.exit(f"no generator has a report of {name}; see its events.txt")
    loads = [report["load"] for report in reports]
    print(f"{len(reports)} of {len(hosts)} generators reported. Books: {reports[0]['books']}")
    print("wrong:", sum(report["books"]["violations"]["count"] for report in reports))
    for field in ("due", "committed_per_second", "unanswered", "resent"):
        print(field, round(sum(load["all"][field] for load in loads)))
    print("for the median generator / the worst:")
    for field in ("p50_ms", "p99_ms", "worst_ten_seconds_p99_ms", "worst_second_p99_ms"):
        print(" ", field, spread((finite(load["all"][field]) for load in loads), (0.5, 1)))
    print("  send_lag_p99_ms", spread((load["send_lag_p99_ms"] for load in loads), (0.5, 1)))
    findings = defaultdict(list)
    for finding in (finding for load in loads for finding in load["findings"]):
        subject = re.sub(r"within \d+ ms", "normal", finding["name"])
        findings[subject].append(finite(finding["value"]))
    for subject, values in findings.items():
        print(" ", subject, spread(values, (0.5, 1)))
    print(f"the event is at {loads[0]['event_s']}\nsecond, committed a second, p50, worst p99")
    for first in range(0, loads[0]["seconds"], step_s):
        moments = [it for load in loads for it in load["course"][first : first + step_s]]
        rate = sum(it["committed"] for it in moments) * len(loads) / len(moments)
        p50 = quantile((finite(it["p50_ms"]) for it in moments), 0.5)
        print(first, round(rate), round(p50, 1), max(finite(it["p99_ms"]) for it in moments))


def show_machines(machines: dict[str, list[Json]], seconds: range, answers: float) -> None:
    samples = [sample for samples in machines.values() for sample in samples]
    counts, length_s = total(samples, "machine"), len(seconds) * len(machines)
    each = {host: total(samples, "machine") for host, samples in machines.items()}
    print("% of cores:", {state: round(cpu_share(counts, state), 1) for state in CPU_STATES})
    print("stolen %, median / 90% / worst:", spread(cpu_share(it, "steal") for it in each.values()))
    print(
        "idle %, least / median:", spread((cpu_share(it, "idle") for it in each.values()), (0, 0.5))
    )
    rates = {name: round(count / length_s) for name, count in counts.items()}
    print("a machine, a second:", {name: rate for name, rate in rates.items() if rate})
    trips = [us / 1000 for sample in samples for us in sample["round_trips_us"]]
    print("round trip, ms, p50 / p99:", spread(trips, (0.5, 0.99)))
    print("least free disk, MiB:", min(sample["disk_free_mib"] for sample in samples))
    threads: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in samples:
        for name, times in sample["threads"].items():
            threads[name].update(times)
    print("thread: cores running, cores' worth queued, the busiest's share, µs an answer")
    for name in sorted(threads, key=lambda name: -threads[name]["ran"])[:THREADS_SHOWN]:
        ran, queued, busiest = (threads[name][it] for it in ("ran", "queued", "busiest"))
        shares = ", ".join(f"{ms / 1000 / length_s:.2f}" for ms in (ran, queued, busiest))
        print(f"  {name}: {shares}, {1000 * ran / (answers or math.nan):.0f}")
    sent_by = {
        host: list(accumulate(sent_kib(sample) for sample in samples))
        for host, samples in machines.items()
    }
    finished = {
        host: next(
            sample["unix_s"] - seconds.start
            for sample, so_far in zip(machines[host], sent, strict=True)
            if so_far >= FINISHED_SHARE * sent[-1]
        )
        for host, sent in sent_by.items()
    }
    print("finished sending after, s, half / 90% / last:", spread(finished.values()))
    for host in sorted(finished, key=lambda host: -finished[host])[:3]:
        stolen, idle = (round(cpu_share(each[host], state)) for state in ("steal", "idle"))
        sent = sent_by[host][-1] / 1024
        print(f"  {host}: {finished[host]} s, {sent:.0f} MiB, {stolen}% stolen, {idle}% idle")


def sent_kib(sample: Json) -> float:
    """By the busiest device, since a tunnel counts its bytes twice."""
    counts = sample["machine"].items()
    return float(max((count for name, count in counts if name.endswith(":sent_kib")), default=0))


def mean_stages_ms(metrics: dict[str, float]) -> dict[str, float]:
    answers = metrics["wait_seconds_count"] or math.nan
    stages = {stage: metrics[f"{stage}_microseconds_total"] / 1000 / answers for stage in STAGES}
    stages["queue"] = 1000 * metrics["wait_seconds_sum"] / answers - sum(stages.values())
    return {stage: round(ms, 1) for stage, ms in stages.items()}


def show_requests(collected: Collected, workers: dict[str, list[Json]], seconds: range) -> None:
    metrics = total((sample for samples in workers.values() for sample in samples), "metrics")
    answers = metrics["wait_seconds_count"] or math.nan
    stages = mean_stages_ms(metrics)
    print("mean ms:", stages)
    counters = {name: count / answers for name, count in metrics.items() if "_total" in name}
    print("an answer:", {name: round(it, 3) for name, it in counters.items() if it >= 0.002})
    lines = (line for host in workers for line in collected.lines(host, "slow.jsonl"))
    slow = total((line for line in lines if line["unix_s"] in seconds), "sums")
    if slow:
        means = {stage: round(slow[stage] / slow["count"], 1) for stage in stages}
        print(f"mean ms of the {100 * slow['count'] / answers:.2f}% over --slow-ms:", means)
    nodes: dict[str, Counter[str]] = defaultdict(Counter)
    for host, samples in workers.items():
        for name, counts in (pair for sample in samples for pair in sample["nodes"].items()):
            nodes[f"{name} on {host}"].update(dict(zip(OF_EACH_NODE, counts or [], strict=False)))
    for field in OF_EACH_NODE:
        rates = {name: counts[field] / len(seconds) for name, counts in nodes.items()}
        most = max(rates, key=lambda name: rates[name])
        print(f"a worker's {field} a second, median / 90% / most: {spread(rates.values())}, {most}")


def show_window(collected: Collected, seconds: range) -> None:
    roles = {role: collected.samples(role, seconds) for role in collected.plan.hosts_by_role()}
    served = [sample for samples in roles["worker"].values() for sample in samples]
    answers = total(served, "metrics")["wait_seconds_count"]
    print(f"{answers / len(seconds):.0f} answers a second")
    if served:
        lag_s = max(sample["metrics"].get("archive_lag_seconds", 0) for sample in served)
        print("the archive's worst lag, s:", lag_s)
        show_requests(collected, roles["worker"], seconds)
    for role, machines in roles.items():
        if machines:
            print(f"\n{len(machines)} {role} machines")
            metrics = total((it for samples in machines.values() for it in samples), "metrics")
            cpu_us = 1e6 * metrics["process_cpu_seconds_total"] / (answers or math.nan)
            print(f"the nodes' µs an answer: {cpu_us:.0f}")
            if syncs := metrics["store_log_sync_seconds_count"]:
                print(f"a sync, ms: {1000 * metrics['store_log_sync_seconds_sum'] / syncs:.2f}")
            show_machines(machines, seconds, answers)


def show_event(collected: Collected, seconds: range) -> None:
    """Each second from a fault or a return, and when each machine of workers was normal again."""
    before = collected.samples("worker", range(seconds.start - CALM_S - 1, seconds.start - 1))
    after = collected.samples("worker", seconds)
    print("second, mean ms in each stage, and the counts of", *EVENT_COUNTS)
    for second in seconds:
        samples = [it for each in after.values() for it in each if it["unix_s"] == second + 1]
        metrics = total(samples, "metrics")
        counts = (round(metrics[name]) for name in EVENT_COUNTS)
        print(second - seconds.start, *mean_stages_ms(metrics).values(), "|", *counts)
    calm = total((sample for samples in before.values() for sample in samples), "metrics")
    limit_ms = 2 * sum(mean_stages_ms(calm).values())

    def is_normal(sample: Json) -> bool:
        metrics = total([sample], "metrics")
        return sum(mean_stages_ms(metrics).values()) <= limit_ms and not metrics["overloaded_total"]

    normal_s = {}
    for host, samples in after.items():
        if total(samples[-NORMAL_S:], "metrics")["finished_total"]:
            # A machine that still answers may not have noticed yet, so the first second is no proof.
            runs = (samples[index : index + NORMAL_S] for index in range(1, len(samples)))
            first = next((run[0] for run in runs if all(map(is_normal, run))), None)
            normal_s[host] = first["unix_s"] - 1 - seconds.start if first else math.inf
    print(f"{len(normal_s)} machines refused nothing, with a mean within {limit_ms:.0f} ms, after")
    print("half / 90% / last, s:", spread(normal_s.values()))
    for host in sorted(normal_s, key=lambda host: -normal_s[host])[:3]:
        counts_of_host = total(after[host], "machine")
        stolen, idle = (round(cpu_share(counts_of_host, state)) for state in ("steal", "idle"))
        print(f"  {host}: {normal_s[host]} s, {stolen}% stolen, {idle}% idle")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("folder", type=Path)
    verbs = parser.add_subparsers(dest="verb", required=True)
    run = verbs.add_parser("run", help="what the clients saw in one run")
    run.add_argument("name")
    run.add_argument("--step", type=int, default=10, help="seconds in each line of its course")
    window = verbs.add_parser("window", help="what the machines did between two times")
    event = verbs.add_parser("event", help="each second of the workers, from a fault or a return")
    for verb in (window, event):
        verb.add_argument("start", type=int)
        verb.add_argument("end", type=int)
    args = parser.parse_args()
    collected = Collected(Plan.read(args.plan), args.folder)
    if args.verb == "run":
        show_run(collected, args.name, args.step)
    else:
        show = show_window if args.verb == "window" else show_event
        show(collected, range(args.start, args.end))


if __name__ == "__main__":
    main()
