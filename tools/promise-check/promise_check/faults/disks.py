"""Faults of the store's disks. Only the sabotage spoils more than a minority of them."""

import itertools
import os
import random
import shutil

from ..lab import shell, together
from .findings import say
from .network import both_ways, filtering
from .node import DISK_SIZE, MEMORY, Node
from .processes import paused
from .site import nap

copy_numbers = itertools.count()


def copy_a_disk(site):
    """Keeps up to two copies of each node's data, for later faults to put back."""
    node = random.choice(site.stores)
    node.old_copies.append(MEMORY / f"{node.name}-copy-{next(copy_numbers)}")
    with paused([node]):
        shell("cp", "-a", "--sparse=always", node.dir, node.old_copies[-1], check=False)
    if len(node.old_copies) > 2:
        shutil.rmtree(node.old_copies.pop(random.randrange(2)))


def put_back_an_old_copy(node):
    node.times_spoiled += 1
    shutil.rmtree(node.dir, ignore_errors=True)
    (node.disk / "filler").unlink(missing_ok=True)
    shell("cp", "-a", "--sparse=always", random.choice(node.old_copies), node.dir)
    shell("sync", "--file-system", node.dir)


def damage_files(node):
    node.times_spoiled += 1
    files = [
        file
        for file in node.dir.glob("data/**/*")
        if file.suffix in (".sst", ".raftlog") and file.stat().st_size
    ]
    for file in random.sample(files, min(2, len(files))):
        with open(file, "r+b") as opened:
            opened.seek(random.randrange(min(file.stat().st_size, 1 << 20)))
            opened.write(os.urandom(64))


def spoil(node):
    with node.lock:
        node.stop(reboot=random.random() < 0.5)
        how = random.choice(["empty", "damaged"] + (["old"] * 3 if node.old_copies else []))
        say(f"    {node}'s disk is {how}")
        if how == "empty":
            shutil.rmtree(node.dir, ignore_errors=True)
        elif how == "damaged":
            damage_files(node)
        else:
            put_back_an_old_copy(node)


def spoil_disks(site):
    for node in random.sample(site.stores, site.options.replicas // 2):
        spoil(node)
        node.start()
    nap(0, 3)


def spoil_the_second_copy(site):
    """A minority misses writes. Another's disks are spoiled, while all who have those are away."""
    order, count = random.sample(site.stores, len(site.stores)), site.options.replicas // 2
    stale, spoiled, good = order[:count], order[count : 2 * count], order[2 * count :]
    with filtering(both_ways(stale, site.everyone())):
        nap(3, 5)
        together(Node.pause, good)
        together(spoil, spoiled)
    together(Node.start, spoiled)
    nap(3, 6)
    together(Node.resume, good)


def put_back_with_its_marker(site):
    """One of three misses writes, and a second forgets them unawares while the third is away.

    Only the workers can tell, and they are given time to reach the two before those can elect.
    """
    stale, forgetful, good = random.sample(site.stores, 3)
    images = {
        forgetful.dir: forgetful.disk / "image",
        forgetful.marker: MEMORY / f"{forgetful.name}-marker-image",
    }
    with paused([forgetful]):
        for folder, image in images.items():
            shell("cp", "-a", "--sparse=always", folder, image)
    with filtering(both_ways([stale], site.stores)):
        nap(3, 5)
        good.pause()
        forgetful.stop()
        for folder, image in images.items():
            shutil.rmtree(folder)
            image.rename(folder)
        shell("sync", "--file-system", forgetful.dir)
        forgetful.start()
        nap(3, 4)
    nap(3, 6)
    good.resume()


def turn_back_every_disk(site):
    """No store can survive this, so it shows that the check can fail."""
    with paused(site.stores):
        together(lambda node: shell("cp", "-a", node.dir, node.disk / "old"), site.stores)
    nap(3, 5)
    together(lambda node: node.stop(reboot=True), site.everyone())
    for node in site.stores:
        shutil.rmtree(node.dir)
        (node.disk / "old").rename(node.dir)
        shell("sync", "--file-system", node.dir)


def full_disk(site):
    is_one = site.options.endure or random.random() < 0.5
    nodes = [site.leader()] if is_one else site.stores[:]
    for node in nodes:
        with node.lock:
            # It fails, once it has taken all that is free.
            shell("fallocate", "--length", DISK_SIZE, node.disk / "filler", check=False)
    site.hold(*nodes)
    for node in nodes:
        with node.lock:
            (node.disk / "filler").unlink(missing_ok=True)


def stalled_disk(site):
    node = site.leader()
    with node.lock:
        shell("fsfreeze", "--freeze", node.disk)
        nap(0.5, 8)
        shell("fsfreeze", "--unfreeze", node.disk)
