"""Packets that come late, out of order or twice. The router sends them through delay_line.c."""

import contextlib
import itertools
import random
import subprocess
import time
from pathlib import Path

from ..lab import SCRATCH, shell, until
from .findings import say
from .network import add_rules, filtering, one_way_or_both, others, rule, split

# Each names a device, a mark on packets and a routing table.
numbers = itertools.count(1000)
for_good = contextlib.ExitStack()


@contextlib.contextmanager
def delay_line(delay_ms, jitter_ms, stray_percent):
    """Gives the firewall's action that sends a packet through it."""
    number = next(numbers)
    device = f"delay{number}"
    words = [SCRATCH / "delay_line", device, delay_ms, jitter_ms, stray_percent]
    line = subprocess.Popen(list(map(str, words)))
    assert until(Path(f"/proc/sys/net/ipv4/conf/{device}").exists, 10), "there is no TUN device"
    shell("ip", "link", "set", device, "up", "txqueuelen", 10000)
    shell("ip", "route", "add", "default", "dev", device, "table", number)
    shell("ip", "rule", "add", "fwmark", number, "table", number)
    yield f'iifname != "delay*" meta mark set {number}'
    # What is on its way still arrives.
    time.sleep(2 * (delay_ms + jitter_ms) / 1000)
    shell("ip", "rule", "delete", "fwmark", number)
    line.kill()
    line.wait()


def any_delay_line():
    delay_ms = random.choice([10, 50, 120, 300, 600, 1200])
    jitter_ms, stray_percent = random.choice([0, delay_ms // 2]), random.choice([0, 0, 2, 20])
    say(f"    {delay_ms} ms and up to {jitter_ms} more, and {stray_percent}% stray")
    return delay_line(delay_ms, jitter_ms, stray_percent)


def delay_one(site):
    node = site.target()
    rest = others(site, node)
    with any_delay_line() as action:
        outward, inward = one_way_or_both(action)
        say(f"    {node} to {rest[:8]}: {outward == action}; back: {inward == action}")
        with filtering([rule([node], rest, outward), rule(rest, [node], inward)], "prerouting"):
            site.hold(node)


def delay_between_sides(site):
    these, those = split(site, 2)
    with any_delay_line() as there, any_delay_line() as back:
        rules = [rule(these, those, there), rule(those, these, back)]
        with filtering(rules, "prerouting"):
            site.hold()


def delay_everywhere(site):
    nodes = random.choice([site.everyone(), site.stores])
    with any_delay_line() as action, filtering([rule(nodes, nodes, action)], "prerouting"):
        site.hold()


def set_far_apart(delay_ms):
    """For good, delays what goes from one machine to another, unless a fault delays it."""
    action = for_good.enter_context(delay_line(delay_ms, delay_ms // 5, 1))
    # A machine's address ends in 2, and the router's in 1.
    add_rules([f"meta mark 0 ip daddr & 0.0.0.255 == 0.0.0.2 {action}"], "prerouting")
