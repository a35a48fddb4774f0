"""One emulated machine: a process with a network namespace, clocks and, in the store, a disk.

The driver's own namespace routes between the machines, so its firewall sees every packet. A disk is
ext4 on a loop device, in memory. Faults overlap, so whatever changes a machine holds its lock.
"""

import fcntl
import itertools
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
from pathlib import Path

from ..lab import PROGRAM, SCRATCH, cli, format_disk, mount_disk, peak_mib, shell, until
from .findings import HEALTHY_DATA, problem

MEMORY = Path("/dev/shm")
DISK_SIZE = "8G"
STOP_SECONDS = 30
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING_THE_JOURNAL = 2

subnets = (f"10.9.{number}" for number in itertools.count(1))


class Node:
    def __init__(self, site, role, index):
        self.site, self.role, self.index = site, role, index
        self.name = f"{role}-{index}"
        self.subnet = next(subnets)
        self.ip = f"{self.subnet}.2"
        self.url = f"{'https' if site.options.tls else 'http'}://{self.ip}:7400"
        self.enter_network = ["nsenter", f"--net=/run/netns/{self.name}"]
        self.process = None
        self.lock = threading.RLock()
        self.peak_mib = 0
        self.log = SCRATCH / f"{self.name}.log"
        self.marker = MEMORY / self.name
        self.image = MEMORY / f"{self.name}.disk"
        self.disk = SCRATCH / self.name
        self.dir = self.disk / "data"
        self.old_copies = []
        self.times_spoiled = 0
        self.wall_offset_s = self.monotonic_offset_s = 0
        self.clock_file = MEMORY / f"{self.name}.clock"
        self.clock_file.write_bytes(bytes(16))
        self.plug_in()
        if role == "store":
            self.disk.mkdir()
            format_disk(self.image, DISK_SIZE)
            self.mount()
        if site.options.tls:
            cli("certs", "issue", f"{self.name}={self.ip}")

    def __repr__(self):
        return self.name

    def plug_in(self):
        outside = f"""netns add {self.name}
            link add name {self.name} type veth peer name eth netns {self.name}
            address add {self.subnet}.1/24 dev {self.name}
            link set {self.name} up\n"""
        inside = f"""link set lo up
            address add {self.ip}/24 dev eth
            link set eth up
            route add default via {self.subnet}.1\n"""
        shell("ip", "-batch", "-", input=outside)
        shell(*self.enter_network, "ip", "-batch", "-", input=inside)

    def mount(self):
        mount_disk(self.image, self.disk)

    def command(self):
        options = self.site.options
        flags = {
            "name": self.name,
            "cluster-id": "c0ffee",
            "cache-mib": options.cache_mib,
            "threads": 2,
            "listen": f"{self.ip}:7400",
            "peer-listen": f"{self.ip}:7401",
            "stores": self.site.store_addresses(),
        }
        if self.role == "store":
            flags |= {
                "index": self.index,
                "founders": options.stores,
                "replicas": options.replicas,
                "journal-groups": options.journal_groups,
                "record-groups": options.record_groups,
                "dir": self.dir,
                "marker-dir": self.marker,
            }
        else:
            flags["lease-timeout-ms"] = options.lease_ms
        given = [f"--{name}={value}" for name, value in flags.items() if value is not None]
        return [
            *self.enter_network,
            *["env", f"LD_PRELOAD={self.site.clock_library}", f"CLOCK_FILE={self.clock_file}"],
            *[PROGRAM, self.role, *given],
            f"--tls-dir={SCRATCH}/certs/nodes/{self.name}" if options.tls else "--insecure",
        ]

    def start(self):
        with self.lock, open(self.log, "a") as log:
            if not self.is_running():
                # Or the kernel may send it SIGHUP while it is paused.
                self.process = subprocess.Popen(
                    self.command(), stdout=log, stderr=log, start_new_session=True
                )

    def is_running(self):
        with self.lock:
            if self.process and (code := self.process.poll()) is not None:
                ending = self.log.read_text(errors="replace")[-400:]
                problem("crashes", f"{self} ended by itself, with {code}: {ending}")
                self.process = None
            return bool(self.process)

    def check_log(self):
        """It may set its data aside once for each time that its disk was spoiled."""
        text = self.log.read_text(errors="replace")
        if panic := re.search(r".*panicked.*\n.*", text):
            problem("crashes", f"{self}: {panic[0][:400]}")
        if loss := re.search(r".*this group (has had two histories|went on without).*", text):
            problem(HEALTHY_DATA, f"{self}: {loss[0][:400]}")
        asides = re.findall(r"data is damaged, and will be copied.*(reason=.*)", text)
        if len(asides) > self.times_spoiled:
            counts = f"{len(asides)} times, and was spoiled {self.times_spoiled} times"
            problem(HEALTHY_DATA, f"{self} set its data aside {counts}: {asides}")

    def is_paused(self):
        with self.lock:
            if not self.is_running():
                return False
            return Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(") ")[-1][0] == "T"

    def send(self, number):
        with self.lock:
            if self.is_running():
                self.process.send_signal(number)

    def pause(self):
        self.send(signal.SIGSTOP)

    def resume(self):
        self.send(signal.SIGCONT)

    def stop(self, number=signal.SIGKILL, reboot=False):
        with self.lock:
            if self.is_running():
                self.peak_mib = max(self.peak_mib, peak_mib(self.process.pid))
                self.process.send_signal(number)
                self.process.send_signal(signal.SIGCONT)
                try:
                    code = self.process.wait(STOP_SECONDS)
                    if code not in (0, -number, -signal.SIGKILL):
                        problem("crashes", f"{self} ended with {code} when it was asked to stop")
                except subprocess.TimeoutExpired:
                    problem("recovery", f"{self} ran on for {STOP_SECONDS} s after signal {number}")
                    self.process.kill()
                    self.process.wait()
                self.process = None
            if reboot:
                shutil.rmtree(self.marker, ignore_errors=True)

    def lose_power(self):
        """Loses the marker and what was not synced. Nobody is told that connections have gone."""
        with self.lock:
            self.pause()
            shell("ip", "link", "delete", self.name)
            if self.role == "store":
                folder = os.open(self.disk, os.O_RDONLY)
                how = struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL)
                fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, how)
                os.close(folder)
            self.stop(reboot=True)
            shell("ip", "netns", "delete", self.name)
            self.plug_in()
            if self.role == "store":
                assert until(lambda: not shell("umount", self.disk, check=False).returncode, 20)
                # Until then, a new mount would be the stopped file system again.
                assert until(lambda: not shell("losetup", "--associated", self.image).stdout, 20)
                self.mount()

    def set_wall_clock(self, offset_s):
        with self.lock:
            self.wall_offset_s = offset_s
            self.write_clocks()

    def hold_back_monotonic_clock(self, seconds):
        with self.lock:
            self.monotonic_offset_s -= seconds
            self.write_clocks()

    def write_clocks(self):
        offsets_ns = int(self.wall_offset_s * 1e9), int(self.monotonic_offset_s * 1e9)
        with open(self.clock_file, "r+b", buffering=0) as file:
            file.write(struct.pack("qq", *offsets_ns))
