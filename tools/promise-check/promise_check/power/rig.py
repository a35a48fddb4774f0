"""Machines that can lose power: a real file system, on a loop device, on a disk of disks.c."""

import os
import shutil
import subprocess
from pathlib import Path

from ..lab import PACKAGE, PROGRAM, SCRATCH, call, cli, shell, until

DISK_MIB = 1536
MKFS_FLAGS = {
    "ext4": ["-F", "-m0", "-b4096", "-E", "nodiscard,lazy_itable_init=0"],
    "xfs": ["-f", "-K"],
}
DISKS = SCRATCH / "disks"
MARKERS = Path("/dev/shm")


class Process:
    def __init__(self, name, port, *words):
        self.name, self.url = name, f"http://127.0.0.1:{port}"
        self.words = [*map(str, words), "--listen", f"127.0.0.1:{port}"]
        self.log = SCRATCH / f"{name}.log"
        self.process, self.env = None, {}

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [PROGRAM, *self.words], stdout=log, stderr=log, env=os.environ | self.env
            )

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def has_ended_by_itself(self):
        return self.process is not None and self.process.poll() is not None

    def is_ready(self):
        return call(self.url, "GET", "/readyz", timeout=2).status == 200


class Rig:
    """Store nodes, each on a disk of its own, and two workers. With no stores, it is one `dev`."""

    def __init__(self, stores, file_system, store_flags):
        self.file_system = file_system
        self.indexes = range(max(stores, 1))
        self.mounts = [SCRATCH / f"machine-{index}" for index in self.indexes]
        self.peers = [f"127.0.0.1:{7600 + index}" for index in self.indexes]
        common = ["--cluster-id", "abc", "--stores", ",".join(self.peers)]

        def store(index):
            words = ["store", *common, "--index", index, "--peer-listen", self.peers[index]]
            words += ["--dir", self.mounts[index] / "node", "--marker-dir", MARKERS / str(index)]
            return Process(f"store-{index}", 7500 + index, *words, *store_flags)

        def worker(index):
            words = ["worker", *common, "--name", f"worker-{index}", "--cache-mib", 16]
            words += ["--peer-listen", f"127.0.0.1:{7450 + index}"]
            return Process(f"worker-{index}", 7400 + index, *words)

        if stores:
            self.stores, self.workers = list(map(store, self.indexes)), [worker(0), worker(1)]
        else:
            self.stores = [Process("dev", 7400, "dev", "--dir", self.mounts[0] / "node")]
            self.workers = []
        self.nodes = self.stores + self.workers
        self.urls = [node.url for node in self.workers or self.stores]

    def __enter__(self):
        for folder in DISKS, *self.mounts:
            folder.mkdir()
        program, source = SCRATCH / "disk-server", PACKAGE / "power/disks.c"
        shell("cc", "-O2", "-o", program, source, "-I/usr/include/fuse3", "-lfuse3")
        self.server = subprocess.Popen([program, DISKS, str(len(self.indexes)), str(DISK_MIB)])
        assert until((DISKS / "control").exists, 10), "FUSE did not mount the disks"
        for index in self.indexes:
            self.format(index)
            self.mount(index)
        return self

    def __exit__(self, *error):
        # In this order, or a loop device would be left waiting for a server that has gone.
        for node in self.nodes:
            node.kill()
        shell("umount", "-q", *self.mounts, check=False)
        until(lambda: not any(map(self.is_attached, self.indexes)), 10)
        shell("umount", "-lq", DISKS, check=False)
        self.server.kill()

    def format(self, index):
        device = shell("losetup", "--find", "--show", DISKS / str(index)).stdout.strip()
        try:
            shell(f"mkfs.{self.file_system}", "-q", *MKFS_FLAGS[self.file_system], device)
        finally:
            shell("losetup", "--detach", device)

    def mount(self, index):
        shell("mount", "-t", self.file_system, "-o", "loop", DISKS / str(index), self.mounts[index])

    def is_attached(self, index):
        return bool(shell("losetup", "--associated", DISKS / str(index)).stdout)

    def create(self, index):
        return cli(*self.stores[index].words, "--create", check=False)

    def is_ready(self):
        return all(node.is_ready() for node in self.nodes)

    def cli(self, *words):
        return cli(*words, env={"LEASEFLOW_URL": ",".join(self.urls)})

    def control(self, *words):
        with open(DISKS / "control", "r+b", buffering=0) as control:
            control.write(" ".join(map(str, words)).encode())

    def without_power(self):
        with open(DISKS / "control", "rb", buffering=0) as control:
            return [index for index, state in enumerate(control.read(64)) if state == ord("0")]

    def reboot(self, index):
        """For a machine with no power and no process. It loses its page cache and its marker."""
        shell("umount", self.mounts[index])
        assert until(lambda: not self.is_attached(index), 30)
        shutil.rmtree(MARKERS / str(index), ignore_errors=True)
        self.control("on", index)
        self.mount(index)

    def damage_reports(self):
        return [
            f"{node.name}: {line}"
            for node in self.stores
            if node.log.exists()
            for line in node.log.read_text(errors="replace").splitlines()
            if "is damaged" in line
        ]
