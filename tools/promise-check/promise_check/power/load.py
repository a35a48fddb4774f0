"""Clients that send numbered steps, one at a time, each under its id until it has an outcome."""

import base64
import collections
import json
import random
import threading
import time
from typing import NamedTuple

from ..lab import PACKAGE, call, until

NOISE = base64.b64encode(random.randbytes(3 << 20)).decode()
FINAL = (200, 409, 422)


class Client(NamedTuple):
    wide_bytes: int
    small_keys: int
    # After so many steps it writes the same keys again.
    slots: int


class Load:
    def __init__(self, rig, clients):
        self.rig, self.clients = rig, clients
        self.acknowledged = [0] * len(clients)
        self.wrong = []
        self.is_stopping = False
        self.threads = [
            threading.Thread(target=self.work, args=[client]) for client in range(len(clients))
        ]

    def start(self):
        self.rig.cli("deploy", PACKAGE / "power/workflows.js")
        for thread in self.threads:
            thread.start()

    def stop(self):
        """Whether every id has its outcome."""
        self.is_stopping = True
        return until(lambda: not any(thread.is_alive() for thread in self.threads), 60)

    def is_moving(self, seconds):
        before = list(self.acknowledged)

        def have_all_moved():
            return all(now > then for now, then in zip(self.acknowledged, before))

        return until(lambda: self.wrong or have_all_moved(), seconds)

    def pad(self, client, step):
        size = self.clients[client].wide_bytes
        at = (step * 104729 + client * 1299709) % (len(NOISE) - size)
        return NOISE[at : at + size]

    def send(self, client, step):
        """Gives the outcome, or None."""
        _, small, slots = self.clients[client]
        arguments = {"client": client, "n": step, "slots": slots, "small": small}
        arguments["pad"] = self.pad(client, step)
        headers = {"Idempotency-Key": f"{client}-{step}", "Leaseflow-Timeout-Ms": "3000"}
        url = random.choice(self.rig.urls)
        answer = call(url, "POST", "/v1/workflows/step", arguments, headers, timeout=5)
        return answer if answer.status in FINAL else None

    def work(self, client):
        while not self.is_stopping and not self.wrong:
            step = self.acknowledged[client] + 1
            while not (answer := self.send(client, step)):
                time.sleep(0.05)
            if answer.field("result") == step:
                self.acknowledged[client] = step
            else:
                self.wrong.append(f"client {client}'s step {step} followed a commit: {answer}")

    def expected_keys(self):
        keys = collections.defaultdict(int)
        for client, last in enumerate(self.acknowledged):
            _, small, slots = self.clients[client]
            for step in range(1, last + 1):
                keys[f"account/{step % 5}"] -= step
                keys[f"account/c{client}"] += step
                if step > last - slots:
                    slot = f"{client}/{step % slots}"
                    keys[f"wide/{slot}"] = {"n": step, "pad": self.pad(client, step)}
                    keys.update({f"s/{slot}/{number}": step for number in range(small)})
            if last:
                keys.update({f"count/{client}": last, f"gone/{client}/{last}": 1})
        return dict(keys)

    def audit_keys(self):
        """Once stopped. Gives how many there should be."""
        rows = map(json.loads, self.rig.cli("export").stdout.splitlines())
        found, expected = {row["key"]: row["value"] for row in rows}, self.expected_keys()
        differing = [key for key in expected | found if expected.get(key) != found.get(key)]
        if differing:
            key = min(differing)
            example = f"{key} is {found.get(key)!s:.40}, and not {expected.get(key)!s:.40}"
            self.wrong.append(f"{len(differing)} keys are wrong: {example}")
        return len(expected)

    def audit_ids(self):
        """Once stopped. Sends each client's latest ids again, and some others."""
        for client, last in enumerate(self.acknowledged):
            steps = range(1, last + 1)
            for step in {*steps[-21:], *random.sample(steps, min(last, 50))}:
                self.audit_id(client, step)

    def audit_id(self, client, step):
        answer = until(lambda: self.send(client, step), 30)
        is_replay = answer and answer.headers.get("Idempotent-Replayed")
        if not is_replay or answer.field("result") != step:
            self.wrong.append(f"the id {client}-{step} was acknowledged, and now gives {answer}")
