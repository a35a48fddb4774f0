"""Chooses the moments of the cuts, and checks what comes back after each."""

import argparse
import random
import shutil
import time

from ..lab import Broken, build_library, conclude, until
from .load import Client, Load
from .moves import Moves
from .rig import MKFS_FLAGS, Rig

ANY_TIME = "-"
# What a write contains if it begins a log file, or belongs to a run, a manifest or a rewritten log.
MOMENTS = "-,-,RAFT-LOG-FILE-HEADER,next-run,.sst,rocksdb.block.based,MANIFEST-,.rewrite"
CLIENTS = [Client(60_000, 0, 100)] * 4 + [Client(10, 200, 300)] * 2 + [Client(10, 0, 1000)] * 2
RETURN_SECONDS = 60


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    flag = parser.add_argument
    flag("--seconds", type=int, default=80)
    flag("--stores", type=int, default=3, help="0 is `leaseflow dev`")
    flag("--replicas", type=int, choices=[3, 5], help="in place of the program's default")
    flag("--moves", action="store_true", help="move and spread meanwhile; needs a spare node")
    flag("--file-system", choices=MKFS_FLAGS, default="ext4")
    flag("--moments", default=MOMENTS, help="cut soon after a write that has one of these texts")
    flag("--no-sync", choices=["log", "tables"], help="skip those syncs, which must be caught")
    return parser.parse_args()


def start(nodes):
    for node in nodes:
        node.start()


class Outages:
    def __init__(self, rig, options):
        self.rig, self.options = rig, options
        self.load = Load(rig, CLIENTS)
        self.cuts = []

    def require(self, is_so=True, otherwise=None):
        """Ends the run at the first sign of damage or loss."""
        problems = self.rig.damage_reports() + self.load.wrong + ([] if is_so else [otherwise])
        if problems:
            raise Broken(f"after {self.cuts[-1]}: {problems[0]}")

    def cut(self, index, is_for_all, flushes, seconds, moment=ANY_TIME, then=lambda: None):
        """Cuts at a flush after `moment` is written, or after `seconds`. Gives who went down."""
        rig, keep_percent = self.rig, random.choice([0, 0, 30, 70, 95, 100])
        rig.control("arm", index, keep_percent, int(is_for_all), flushes, moment)
        then()
        was_triggered = until(rig.without_power, seconds)
        for victim in rig.indexes if is_for_all else [index]:
            rig.control("cut", victim, keep_percent)
        who = "all" if is_for_all else rig.stores[index].name
        when = f"flush {flushes} after {moment}" if was_triggered else "at no flush"
        self.cuts.append(f"cut {len(self.cuts)} ({who}, {when}, keeping {keep_percent}%)")
        print(self.cuts[-1])

        off = rig.without_power()
        down = [rig.stores[victim] for victim in off] + (rig.workers if is_for_all else [])
        for node in rig.stores:
            if node not in down and node.has_ended_by_itself():
                self.require(False, f"{node.name} ended by itself")
        for node in down:
            node.kill()
        for victim in off:
            rig.reboot(victim)
        return down

    def create_amid_a_cut(self, index):
        self.cut(index, False, random.randint(1, 16), 0.1, then=lambda: self.rig.create(index))
        again = self.rig.create(index)
        self.require(not again.returncode or "already holds" in again.stderr, again.stderr)

    def start_amid_cuts(self):
        rig = self.rig
        for index in range(self.options.stores):
            self.create_amid_a_cut(index)
        for _ in range(2):
            index, flushes = random.choice(rig.indexes), random.randint(1, 200)
            self.cut(index, True, flushes, 2, then=lambda: start(rig.nodes))
        start(rig.nodes)
        self.require(until(rig.is_ready, RETURN_SECONDS), "a new cluster never started")

    def cut_under_load(self):
        rig, has_peers = self.rig, self.options.stores >= 3
        index, is_for_all = random.choice(rig.indexes), not has_peers or random.random() < 0.6
        if has_peers and random.random() < 0.2:
            # An empty disk, so that the cut falls while it is given snapshots.
            node = rig.stores[index]
            node.kill()
            shutil.rmtree(rig.mounts[index] / "node")
            down = self.cut(index, is_for_all, random.randint(1, 400), 5, then=node.start)
        else:
            time.sleep(random.uniform(0, 3))
            moment = random.choice(self.options.moments.split(","))
            flushes = random.randint(1, 200 if moment == ANY_TIME else 5)
            down = self.cut(index, is_for_all, flushes, 6, moment)
        if random.random() < 0.3:
            down = self.cut(index, is_for_all, random.randint(1, 150), 2, then=lambda: start(down))
        self.bring_back(down)
        self.require(self.load.is_moving(RETURN_SECONDS), "it is ready, and commits nothing")

    def bring_back(self, nodes):
        start(nodes)
        is_back = until(lambda: self.rig.is_ready() or self.rig.damage_reports(), RETURN_SECONDS)
        self.require(is_back, f"it did not come back in {RETURN_SECONDS} s")

    def run(self):
        self.start_amid_cuts()
        self.load.start()
        moves = Moves(self.rig)
        if self.options.moves:
            moves.thread.start()
        deadline = time.monotonic() + self.options.seconds
        while time.monotonic() < deadline:
            self.cut_under_load()
        self.require(moves.stop(), "a `stores` command never finished")
        self.require(self.load.stop(), "some ids never got an outcome")
        self.bring_back(self.cut(0, True, 1, 1))
        keys = self.load.audit_keys()
        self.load.audit_ids()
        self.require()
        commits = sum(self.load.acknowledged)
        moved = f"; {moves.finished} `stores` commands" * self.options.moves
        return (
            f"{len(self.cuts)} cuts{moved}; {commits:,} commits; {keys:,} keys; nothing set aside"
        )


def check(options):
    threads = random.choice([2, 4, 16])
    print(f"each store node has {threads} threads")
    flags = ["--record-groups", 2, "--threads", threads, "--cache-mib", 96]
    flags += ["--replicas", options.replicas] if options.replicas else []
    with Rig(options.stores, options.file_system, flags) as rig:
        if options.no_sync:
            library = str(build_library("power/no_sync.c"))
            for node in rig.stores:
                node.env = {"LD_PRELOAD": library, "NO_SYNC": f"/data/{options.no_sync}/"}
        return Outages(rig, options).run()


if __name__ == "__main__":
    parsed = parse_options()
    conclude(lambda: check(parsed))
