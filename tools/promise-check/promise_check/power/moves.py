"""An operator who takes each node out and adds it again, and adds groups, while the power is cut."""

import itertools
import subprocess
import threading
import time

from ..lab import cli, until

RECORD_GROUPS_MAX = 8
COMMAND_SECONDS = 180


class Moves:
    def __init__(self, rig):
        self.rig, self.finished, self.is_stopping = rig, 0, False
        self.thread = threading.Thread(target=self.work)

    def commands(self):
        for turn in itertools.count():
            index = turn % len(self.rig.stores)
            yield "remove", index
            yield "spread", "--record-groups", min(3 + turn, RECORD_GROUPS_MAX)
            yield "add", index

    def has_finished(self, words):
        flags = "--stores", ",".join(self.rig.peers)
        try:
            return not cli("stores", *words, *flags, check=False).returncode
        except subprocess.TimeoutExpired:
            return False

    def work(self):
        for words in self.commands():
            while not self.has_finished(words):
                time.sleep(0.1)
            print("finished: stores", *words)
            self.finished += 1
            if self.is_stopping:
                return

    def stop(self):
        """Whether the last command has finished."""
        self.is_stopping = True
        return until(lambda: not self.thread.is_alive(), COMMAND_SECONDS)
