"""The driver: it starts the cluster and the checker, and injects faults until the time is up."""

import argparse
import collections
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from ..lab import PROGRAM, SCRATCH, build_outside_check, conclude, together, until
from .choice import BRIEF, choose
from .delays import set_far_apart
from .disks import copy_a_disk
from .findings import judge, problem, say
from .node import Node
from .processes import all_lose_power
from .site import Site, nap

REPORT = SCRATCH / "checker.txt"
LAST_ANSWERS_SECONDS = 900


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    flag = parser.add_argument
    flag("--seconds", type=int, default=240)
    flag("--workers", type=int, default=4)
    flag("--stores", type=int, default=3, help="the nodes that the store is created on")
    flag("--replicas", type=int, default=3, choices=[3, 5])
    flag("--journal-groups", type=int, help="at first, in place of the program's default")
    flag("--record-groups", type=int, help="likewise")
    flag("--rate", type=int, default=600, help="jobs a second, between bursts of eight times that")
    flag("--cache-mib", type=int, default=16, help="of each node")
    flag("--lease-ms", type=int, default=2000)
    flag("--delay-ms", type=int, default=0, help="each way between machines, for the whole run")
    flag("--tls", action="store_true")
    flag("--id-window", help="such as 30s")
    flag("--checker", choices=["outside", "verify"], default="outside")
    flag("--kinds", default="network,process,disk,clock,shortage,reshape", help="or faults' names")
    flag("--hold", type=float, help="about how long each fault lasts, in place of 0.2 to 12 s")
    flag("--endure", action="store_true", help="one small fault at a time, until the rest serve")
    flag("--restless", action="store_true", help="add a brief kill, pause or cut each second")
    flag("--doctor", action="store_true", help="also show that forged histories are caught")
    flag("--seed", type=int, default=random.randrange(10**6), help="repeats the choice of faults")
    return parser.parse_args()


def start_checker(site):
    options, urls = site.options, site.client_env["LEASEFLOW_URL"]
    if options.checker == "outside":
        words = [build_outside_check(), "-leaseflow", PROGRAM, "-restores", 1]
        words += ["-id-window", options.id_window] if options.id_window else []
        words += ["-doctor"] if options.doctor else []
    else:
        # It would judge timers by the clocks that are made wrong.
        post_rate = 0 if "clock" in options.kinds else 50
        words = [PROGRAM, "verify", "--bulk-rate", options.rate, "--post-rate", post_rate]
    words += ["--dir", SCRATCH / "run", "--url", urls]
    words += ["--seconds", options.seconds, "--rate", options.rate]
    with open(REPORT, "w") as report:
        checker = subprocess.Popen(
            list(map(str, words)), stdout=report, stderr=report, env=os.environ | site.client_env
        )
    patience_s = 60 if options.checker == "outside" else 5
    until(lambda: "The load has begun" in REPORT.read_text(), patience_s)
    return checker


def inject_together(site, faults, is_restless):
    """Gives the faults, with the brief ones that were added while they lasted."""

    def inject(fault):
        nap(0, 2 if len(faults) > 1 else 0)
        fault(site)

    site.current_faults = " + ".join(fault.__name__ for fault in faults)
    say(site.current_faults)
    added = []
    with ThreadPoolExecutor(1) as pool:
        injecting = pool.submit(together, inject, faults)
        while is_restless and not injecting.done():
            added.append(random.choice(BRIEF))
            added[-1](site)
            nap(0, 0.8)
        injecting.result()
    return faults + added


def harm(site, checker):
    """Gives how often each fault happened, and the seconds of the longest recovery."""
    options, dice = site.options, random.Random(site.options.seed)
    counts, longest_s = collections.Counter(), 0
    end, is_last = time.monotonic() + options.seconds - 10, False
    while not is_last and checker.poll() is None:
        is_last = time.monotonic() > end
        if not options.endure and "disk" in options.kinds and random.random() < 0.5:
            copy_a_disk(site)
        nap(0.5, 2.5)
        faults = [all_lose_power] if is_last else choose(options, dice)
        injected = inject_together(site, faults, options.restless and not is_last)
        counts.update(fault.__name__ for fault in injected)
        if not (took_s := site.heal()):
            checker.kill()
            break
        longest_s = max(longest_s, took_s)
        say(f"    healed, and serving after {took_s:.1f} s")
    return counts, longest_s


def check(options):
    site = Site(options)
    if options.delay_ms:
        set_far_apart(options.delay_ms)
    site.start()
    checker = start_checker(site)
    say(f"seed {options.seed}, in {SCRATCH}")
    counts, longest_s = harm(site, checker)
    try:
        checker.wait(LAST_ANSWERS_SECONDS)
    except subprocess.TimeoutExpired:
        checker.kill()
        problem("recovery", f"the checker still lacked answers after {LAST_ANSWERS_SECONDS} s")

    report = REPORT.read_text()
    print(report[-12000:])
    together(Node.stop, site.everyone())
    for node in site.stores_ever + site.workers:
        node.check_log()
    print(f"{counts.total()} faults: {dict(counts)}")
    print(f"The most memory in a worker was {max(node.peak_mib for node in site.workers)} MiB.")
    store_mib = max(node.peak_mib for node in site.stores_ever)
    # What docs/operations/running.md says to give its container.
    if store_mib > max(1024, 1.25 * options.cache_mib):
        problem("memory", f"a store node took {store_mib} MiB")
    seen = judge(options, report, checker.returncode, counts)
    return f"{seen}; recoveries within {longest_s:.0f} s; store nodes within {store_mib} MiB"


if __name__ == "__main__":
    parsed = parse_options()
    conclude(lambda: check(parsed))
