"""The cluster under test: its nodes, whom to aim at, how long a fault lasts, and healing."""

import http.client
import random
import re
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from ..lab import PACKAGE, SCRATCH, Broken, build_library, cli, shell, together, until
from .findings import ENDURANCE, problem, problems, say
from .node import Node

RECOVERY_SECONDS = 90
ENDURE_SECONDS = 30


def nap(least_s, most_s):
    time.sleep(random.uniform(least_s, most_s))


class Site:
    def __init__(self, options):
        self.options = options
        # A read may take many round trips.
        self.slack_ms = 30 * options.delay_ms
        shell("mount", "-t", "tmpfs", "private", "/run")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # What comes out of a delay line would be taken for a forgery.
        for devices in "all", "default":
            Path(f"/proc/sys/net/ipv4/conf/{devices}/rp_filter").write_text("0")
        shell("cc", "-O2", "-o", SCRATCH / "delay_line", PACKAGE / "faults/delay_line.c")
        self.clock_library = build_library("clock.c")
        self.stores = [Node(self, "store", index) for index in range(options.stores)]
        self.workers = [Node(self, "worker", index) for index in range(options.workers)]
        # With those that have been removed.
        self.stores_ever = self.stores[:]
        self.record_groups = options.record_groups or 2 * options.stores
        self.journal_groups = options.journal_groups or 1
        # Each `stores` command that was cut short, and the node that leaves once it has finished.
        self.unfinished = []
        self.current_faults = "the start"
        self.token, self.trust, self.operator_env = "none", None, {}
        self.client_env = {"LEASEFLOW_URL": ",".join(node.url for node in self.workers)}

    def start(self):
        for node in self.stores:
            shell(*node.command(), "--create")
        together(Node.start, self.everyone())
        if self.options.tls:
            authority = str(SCRATCH / "certs/ca.pem")
            cli("certs", "issue", "operator")
            self.trust = ssl.create_default_context(cafile=authority)
            self.operator_env = {"LEASEFLOW_TLS_DIR": "certs/nodes/operator"}
            until(lambda: self.is_ready(self.workers[0]), 60)
            env = self.client_env | self.operator_env
            made = cli("tokens", "create", "admin", "--scopes", "admin", env=env)
            self.token = made.stdout.strip()
            self.client_env |= {"LEASEFLOW_TOKEN": self.token, "LEASEFLOW_CA": authority}
        if not self.heal():
            for node in self.everyone():
                node.check_log()
            raise Broken(f"the cluster did not start: {', '.join(sorted(problems))}")

    def everyone(self):
        return self.stores + self.workers

    def everyone_but(self, *nodes):
        return [node for node in self.everyone() if node not in nodes]

    def store_addresses(self):
        return ",".join(f"{node.ip}:7401" for node in self.stores_ever)

    def fetch(self, node, path, timeout=2):
        """Gives the status and the text, or None and no text."""
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Leaseflow-Timeout-Ms": str(1500 + self.slack_ms),
        }
        request = urllib.request.Request(node.url + path, headers=headers)
        try:
            with urllib.request.urlopen(request, timeout=timeout, context=self.trust) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except (OSError, http.client.HTTPException):
            return None, ""

    def is_ready(self, node):
        return self.fetch(node, "/readyz")[0] == 200

    def serves(self, worker):
        """Whether it can read the hot keys, and new keys of every group."""
        hot = [f"account/{number}" for number in range(8)] + ["counter/fees"]
        new = [f"probe-{random.random()}" for _ in range(24 if len(self.workers) < 9 else 4)]

        def can_read(key):
            return self.fetch(worker, f"/v1/keys/{key}", 2 + self.slack_ms / 1000)[0] in (200, 404)

        return all(together(can_read, hot + new) if self.slack_ms else map(can_read, hot + new))

    def leader(self):
        """A store node that leads a group of one kind, if any says so."""
        kind = random.choice(["records", "records", "journals", "meta"])
        for node in random.sample(self.stores, len(self.stores)):
            _, metrics = self.fetch(node, "/metrics", 0.3)
            if re.search(rf'leaseflow_store_leader{{group="{kind}[^"]*"}} 1', metrics):
                return node
        return random.choice(self.stores)

    def holder(self):
        """The holder of a hot key of outside-check's, or else any worker."""
        key = random.choice(["account/0", "counter/fees"])
        _, lease = self.fetch(random.choice(self.workers), f"/v1/leases/{key}", 0.5)
        holders = [node for node in self.workers if f'"{node.name}"' in lease]
        return random.choice(holders or self.workers)

    def target(self):
        return random.choice([self.leader, self.holder])()

    def hold(self, *victims):
        """Lets a fault last. With --endure, until the workers that it spares all serve again."""
        if self.options.hold:
            nap(self.options.hold / 2, self.options.hold)
        elif self.options.endure:
            self.endure(list(victims))
        else:
            nap(*random.choice([(0.2, 1), (2.5, 6), (2.5, 6), (6, 12)]))

    def endure(self, victims):
        start = time.monotonic()
        time.sleep(1)
        spared = [node for node in self.workers if node not in victims]
        if until(lambda: all(together(self.serves, spared)), ENDURE_SECONDS):
            say(f"    without {victims}, the rest served after {time.monotonic() - start:.1f} s")
            nap(1, 3)
        else:
            text = f"with only {victims} harmed, the rest had not served for {ENDURE_SECONDS} s"
            problem(ENDURANCE, f"{self.current_faults}: {text}")

    def stores_command(self, words, timeout):
        """Whether it finished in time."""
        flags = "--stores", self.store_addresses()
        try:
            done = cli(
                "stores", *words, *flags, env=self.operator_env, check=False, timeout=timeout
            )
        except subprocess.TimeoutExpired as error:
            say(f"    it was cut short, after: {(error.stdout or b'') + (error.stderr or b'')}")
            return False
        return done.returncode == 0

    def finish_stores_command(self):
        words, leaving = self.unfinished.pop()
        if not until(lambda: self.stores_command(words, RECOVERY_SECONDS), RECOVERY_SECONDS):
            self.did_not_recover(f"`stores {words}` had not finished")
            return False
        if leaving:
            leaving.stop()
            self.stores.remove(leaving)
        return True

    def heal(self):
        """Starts whatever is down. Gives the seconds until all were ready and served, or None."""
        start = time.monotonic()
        together(Node.start, self.everyone())
        together(Node.resume, self.everyone())
        while self.unfinished:
            if not self.finish_stores_command():
                return None

        def is_whole():
            together(Node.start, self.everyone())
            are_ready = all(together(self.is_ready, self.everyone()))
            return are_ready and all(together(self.serves, self.workers))

        if until(is_whole, RECOVERY_SECONDS):
            return time.monotonic() - start
        answers = {node: self.fetch(node, "/readyz") for node in self.everyone()}
        unready = {node: answer for node, answer in answers.items() if answer[0] != 200}
        self.did_not_recover(f"it did not serve, and these were not ready: {unready}")
        return None

    def did_not_recover(self, what):
        status = cli("status", "--timeout-ms", 5000, env=self.client_env, check=False)
        when = f"{RECOVERY_SECONDS} s after {self.current_faults} was healed"
        problem("recovery", f"{when}, {what}\n{status.stdout}{status.stderr}")
