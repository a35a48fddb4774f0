"""Faults of processes, their machines and their clocks. `Site.heal` starts what they leave down."""

import contextlib
import os
import random
import resource
import signal
import time

from ..lab import YEAR_SECONDS, together
from .findings import say
from .network import both_ways, filtering
from .node import Node
from .site import nap


@contextlib.contextmanager
def paused(nodes, clocks_stop=False):
    together(Node.pause, nodes)
    time.sleep(0.05)
    start = time.monotonic()
    yield
    length_s = time.monotonic() - start
    for node in nodes:
        with node.lock:
            # Another fault may have woken it, and a monotonic clock must never be seen to go back.
            if clocks_stop and node.is_paused():
                node.hold_back_monotonic_clock(length_s)
            node.resume()


def pause_one(site):
    node = site.target()
    with paused([node]):
        site.hold(node)


def pause_leader_and_worker(site):
    nodes = [site.leader(), site.holder()]
    with paused(nodes):
        site.hold(*nodes)


def kill_one(site):
    node = site.target()
    node.stop(reboot=random.random() < 0.5)
    site.hold(node)


def kill_leader_and_worker(site):
    nodes = [site.leader(), site.holder()]
    together(Node.stop, nodes)
    site.hold(*nodes)


def one_loses_power(site):
    node = site.target()
    node.lose_power()
    site.hold(node)


def kill_all_workers(site):
    together(Node.stop, site.workers)


def kill_the_store(site):
    together(Node.stop, site.stores)
    nap(0, 3)


def stop_and_start(site):
    for node in site.target(), site.target():
        node.stop(signal.SIGTERM)
        node.start()
        nap(0, 1.5)


def all_lose_power(site):
    for _ in range(random.choice([1, 2])):
        together(Node.pause, site.everyone())
        together(Node.lose_power, site.everyone())
        together(Node.start, site.everyone())
        nap(0.1, 1.5)


def suspend(site):
    """A leader and a holder wake alone with each other, and think that no time has passed."""
    nodes = [site.leader(), site.holder()]
    with filtering(both_ways(nodes, site.everyone_but(*nodes))):
        with paused(nodes, clocks_stop=True):
            nap(3, 6)
        nap(0.5, 2)


def wrong_clock(site):
    node = site.target()
    # Certificates would not be valid at the larger ones.
    sizes_s = [1.5, 3, 100, 3600] + ([] if site.options.tls else [2 * 86400, YEAR_SECONDS])
    for _ in range(random.choice([1, 3])):
        offset_s = random.choice([-1, 1]) * random.choice(sizes_s)
        if node.role == "worker" and site.options.checker == "outside":
            # Its timers count from its clock, and must come before the end.
            offset_s = max(min(offset_s, 3), -3600)
        say(f"    {node}'s clock is {offset_s:+} s")
        node.set_wall_clock(offset_s)
        site.hold()
    node.set_wall_clock(0)


def short_of_descriptors(site):
    limited = []
    for node in random.choice([[site.target()], site.stores[:]]):
        with node.lock:
            if node.is_running():
                pid = node.process.pid
                _, most = resource.prlimit(pid, resource.RLIMIT_NOFILE)
                limit = int(len(os.listdir(f"/proc/{pid}/fd")) * random.choice([0.3, 0.8, 1]))
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (max(limit, 24), most))
                limited.append((node, node.process, most))
    site.hold()
    for node, process, most in limited:
        with node.lock:
            if process.poll() is None:
                resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (most, most))


def kill_and_start(site):
    node = site.target()
    random.choice([node.stop, node.stop, node.lose_power, lambda: node.stop(signal.SIGTERM)])()
    node.start()


def blink(site):
    with paused([site.target()]):
        nap(0.1, 1)
