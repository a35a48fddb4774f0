"""Holds scenarios of `leaseflow bench` to the promises, which ask less than its goals do.

The disks are in memory. Even so this needs a quiet machine, with 16 cores or more.
"""

import json
import math
import sys

from .lab import Broken, cli, conclude

LOAD = {"--workers": 4, "--rate": 20_000, "--seconds": 30, "--scale": 0.02}
# A storm must not stretch the p99 of any one second from milliseconds to seconds.
CALM_P99_MS_MAX = 100
STORM_P99_MS_MAX = 1000


def finding(report, name):
    findings = report["load"]["findings"]
    [value] = [it["value"] for it in findings if it["name"].strip().startswith(name)]
    return math.inf if value is None else value


def judge_storm(report):
    calm_ms = finding(report, "worst one-second p99 before the shift")
    storm_ms = finding(report, "from then on")
    seen = f"{report['scenario']} took the worst p99 from {calm_ms:.0f} to {storm_ms:.0f} ms"
    if storm_ms >= STORM_P99_MS_MAX:
        assert calm_ms < CALM_P99_MS_MAX, f"this machine is too slow or too busy: {seen}"
        raise Broken(seen)
    return seen


def judge_pause(report):
    seconds = finding(report, "promo served again")
    if seconds == math.inf:
        raise Broken("the paused worker's key was never served again")
    return f"served again after {seconds:.1f} s"


def check(words):
    load = [f"{flag}={value}" for flag, value in LOAD.items() if flag not in words]
    done = cli("bench", *words, *load, "--json", "--dir", "/dev/shm", check=False, timeout=1800)
    print(done.stderr + done.stdout)
    reports = list(map(json.loads, done.stdout.splitlines()))
    assert reports, "it gave no report"
    if done.returncode:
        raise Broken(f"{done.stderr.strip().splitlines()[-1]}; the books: {reports[-1]['books']}")
    judge = judge_pause if "paused-owner" in words else judge_storm
    return "; ".join(["the books balance", *map(judge, reports)])


if __name__ == "__main__":
    conclude(lambda: check(sys.argv[1:]))
