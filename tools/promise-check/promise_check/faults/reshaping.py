"""An operator changes the store's nodes and groups amid the other faults."""

import random

from ..lab import together, until
from .disks import put_back_an_old_copy
from .findings import say
from .network import both_ways, filtering, split
from .node import Node
from .site import nap


def new_store(site):
    node = Node(site, "store", len(site.stores_ever))
    site.stores_ever.append(node)
    site.stores.append(node)
    node.start()
    until(lambda: site.is_ready(node), 10)
    return node


def begin(site, words, leaving=None):
    """Begins a `stores` command, and cuts it short. `Site.heal` runs it again."""
    say(f"    stores {' '.join(map(str, words))}")
    site.unfinished.append((words, leaving))
    site.stores_command(words, timeout=random.uniform(2, 10))


def add_or_remove_a_node(site):
    if len(site.stores) < site.options.stores + random.choice([1, 2]):
        begin(site, ["add", new_store(site).index])
    else:
        old = random.choice(site.stores)
        begin(site, ["remove", old.index], leaving=old)


def replace_a_node(site):
    old = random.choice(site.stores)
    begin(site, ["replace", old.index, new_store(site).index], leaving=old)


def removed_nodes_return(site):
    """Their machines start again, some with old copies of their disks, beside a partition."""
    removed = [node for node in site.stores_ever if node not in site.stores][-3:]
    for node in removed:
        if node.old_copies:
            put_back_an_old_copy(node)
        node.stop(reboot=random.random() < 0.5)
        node.start()
    these, those = split(site, 2)
    with filtering(both_ways(these + removed, those)):
        site.hold()
    nap(1, 3)
    together(Node.stop, removed)


def add_groups(site):
    if site.record_groups < 2 * site.options.stores + 12:
        site.record_groups += random.choice([1, 3])
        site.journal_groups = min(site.journal_groups + 1, 4)
        counts = ["--record-groups", site.record_groups, "--journal-groups", site.journal_groups]
        begin(site, ["spread", *counts])
