"""Faults of the network. They act on packets, in the router's firewall or queues."""

import contextlib
import itertools
import random

from ..lab import shell
from .findings import say
from .site import nap

tables = (f"t{number}" for number in itertools.count())


def add_rules(rules, hook="forward"):
    table, lines = next(tables), "\n".join(rules)
    chain = f"chain c {{\ntype filter hook {hook} priority 0\n{lines}\n}}"
    shell("nft", "-f", "-", input=f"table ip {table} {{\n{chain}\n}}\n")
    return table


@contextlib.contextmanager
def filtering(rules, hook="forward"):
    table = add_rules(rules, hook)
    try:
        yield
    finally:
        shell("nft", "delete", "table", "ip", table)


def rule(senders, receivers, action="drop"):
    if not senders or not receivers:
        return ""
    sources, destinations = (",".join(node.ip for node in side) for side in (senders, receivers))
    return f"ip saddr {{{sources}}} ip daddr {{{destinations}}} {action}"


def both_ways(these, those):
    return [rule(these, those), rule(those, these)]


def split(site, count):
    """Parts the nodes at random, with a store node and a worker on each side."""
    sides = [[] for _ in range(count)]
    for nodes in site.stores, site.workers:
        for place, node in enumerate(random.sample(nodes, len(nodes))):
            sides[place if place < count else random.randrange(count)].append(node)
    return sides


def others(site, node):
    """All the other nodes, or only those of one role."""
    nodes = random.choice([site.everyone(), site.everyone(), site.stores, site.workers])
    return [other for other in nodes if other != node]


def harm_links(site, outward, inward):
    node = site.target()
    rest = others(site, node)
    say(f"    {node} to {rest[:8]}: {outward}; back: {inward}")
    with filtering([rule([node], rest, outward), rule(rest, [node], inward)]):
        site.hold(node)


def one_way_or_both(action):
    return random.sample([action, action, "accept"], 2)


def two_sides(site):
    with filtering(both_ways(*split(site, 2))):
        site.hold()


def three_sides(site):
    with filtering([rule(*pair) for pair in itertools.permutations(split(site, 3), 2)]):
        site.hold()


def two_sides_and_a_bridge(site):
    with filtering(both_ways(*split(site, 3)[:2])):
        site.hold()


def random_one_way_cuts(site):
    nodes = site.everyone()
    rules = [rule([node], [other for other in nodes if random.random() < 0.2]) for node in nodes]
    with filtering(rules):
        site.hold()


def isolate(site):
    harm_links(site, "drop", "drop")


def one_way_cut(site):
    harm_links(site, *random.sample(["drop", "accept"], 2))


def lose_packets(site):
    action = f"numgen random mod 100 < {random.choice([10, 25, 50])} drop"
    harm_links(site, action, action)


def lose_large_packets(site):
    harm_links(site, *one_way_or_both("meta length > 1200 drop"))


def refuse_connections(site):
    """To the others it looks like a process that has gone."""
    harm_links(site, *one_way_or_both("ip protocol tcp reject with tcp reset"))


def cut_one_link(site):
    node = site.target()
    other = random.choice(site.everyone_but(node))
    say(f"    {node} and {other}")
    with filtering(both_ways([node], [other])):
        site.hold(node, other)


def slow_link(site):
    node = site.target()
    bucket = ["tbf", "rate", "300kbit", "burst", "16k", "latency", "2s"]
    with node.lock:
        shell("tc", "qdisc", "replace", "dev", node.name, "root", *bucket)
    site.hold(node)
    # A loss of power may have replaced the link.
    shell("tc", "qdisc", "del", "dev", node.name, "root", check=False)


def lose_packets_everywhere(site):
    drop = "numgen random mod 100 < 8 drop"
    reset = "ip protocol tcp numgen random mod 400 < 1 reject with tcp reset"
    with filtering([rule(site.everyone(), site.everyone(), random.choice([drop, reset]))]):
        site.hold()


def flap(site):
    for _ in range(8):
        node = site.target()
        with filtering(both_ways([node], others(site, node))):
            nap(0.2, 1)
        nap(0, 0.4)


def forget_connections(site):
    """As a firewall may, for good. New ones work."""
    node = site.target()
    with node.lock:
        listed = shell(*node.enter_network, "ss", "-Htn", check=False).stdout.splitlines()
    connections = [line.split()[3:5] for line in listed if "7401" in line]
    count = random.choice([len(connections), len(connections) // 3])
    say(f"    {count} of {node}'s")
    flows = [
        f"{source} . {destination}".replace(":", " . ")
        for ends in random.sample(connections, count)
        for source, destination in (ends, ends[::-1])
    ]
    if flows:
        add_rules([f"ip saddr . tcp sport . ip daddr . tcp dport {{ {', '.join(flows)} }} drop"])


def lose_answers(site):
    with filtering([f"ip saddr {site.holder().ip} drop"], "input"):
        site.hold()


def flicker(site):
    node = site.target()
    with filtering(both_ways([node], others(site, node))):
        nap(0.1, 1)
