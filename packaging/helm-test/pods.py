"""Runs the chart's pods as processes, each at its own loopback address, and stands in for kubectl.

Run as a program, it is that kubectl. It keeps its state in the folder that $CLUSTER names.
"""

import hashlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Object = dict[str, Any]
PATIENCE_S = 120


def until(is_so: Callable[[], bool], timeout_s: float = PATIENCE_S) -> bool:
    end = time.monotonic() + timeout_s
    while not is_so():
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


def revision_of(spec: Object) -> str:
    return hashlib.sha256(json.dumps(spec).encode()).hexdigest()


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.network = (folder / "network").read_text()

    def apply(self, objects: list[Object]) -> None:
        (self.folder / "objects.json").write_text(json.dumps(objects))

    def template(self, name: str, kind: str) -> Object:
        objects = json.loads((self.folder / "objects.json").read_text())
        (found,) = (it for it in objects if (it["metadata"]["name"], it["kind"]) == (name, kind))
        return dict(found["spec"]["template"]["spec"])

    def spec(self, pod: str) -> Object:
        name = pod.rpartition("-")[0]
        return self.template(name, "StatefulSet" if "store" in name else "Deployment")

    def address(self, pod: str) -> str:
        return f"{self.network}.{int(pod.rpartition('-')[2]) + (10 if 'store' in pod else 100)}"

    def url(self, pod: str) -> str:
        return f"https://{self.address(pod)}:{7500 if 'store' in pod else 7400}"

    def launch(self, pod: str, container: Object) -> "subprocess.Popen[bytes]":
        """Only mounts, names in DNS and the address for all interfaces are changed."""
        role, _, index = pod.removeprefix("leaseflow-").partition("-")
        changes = {
            "/var/lib/leaseflow": f"{self.folder}/{pod}/volume",
            "/run/leaseflow": str(self.marker(pod)),
            "/etc/leaseflow/tls": f"{self.folder}/certs/nodes/{role}",
            "0.0.0.0": self.address(pod),
        }
        for name in (f"leaseflow-store-{number}" for number in range(9)):
            changes[f"{name}.leaseflow-store"] = self.address(name)
        fields = {
            "status.podIP": self.address(pod),
            "metadata.name": pod,
            "metadata.labels['apps.kubernetes.io/pod-index']": index,
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{int(index) % 3}",
        }

        def changed(text: str) -> str:
            for old, new in changes.items():
                text = text.replace(old, new)
            return text

        env = {name: os.environ.get(name, "") for name in ("PATH", "CREATE_UNTIL")}
        for it in container["env"]:
            field = it.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            env[it["name"]] = fields[field] if field else changed(it["value"])
        words = [changed(word) for word in container["command"] + container["args"]]
        with (self.folder / pod / "log").open("a") as log:
            return subprocess.Popen(words, env=env, stdout=log, stderr=log)

    def marker(self, pod: str) -> Path:
        return Path(f"/dev/shm/leaseflow-helm-{self.network}-{pod}")

    def start(self, pod: str) -> None:
        (self.folder / pod / "volume").mkdir(parents=True, exist_ok=True)
        self.marker(pod).mkdir(exist_ok=True)
        spec = self.spec(pod)
        for container in spec.get("initContainers", []):
            assert self.launch(pod, container).wait() == 0
        (self.folder / pod / "pid").write_text(str(self.launch(pod, spec["containers"][0]).pid))
        (self.folder / pod / "revision").write_text(revision_of(spec))

    def pid(self, pod: str) -> int:
        return int((self.folder / pod / "pid").read_text())

    def is_running(self, pod: str) -> bool:
        """A process's files are closed once all of its threads have ended."""
        try:
            tasks = list(Path(f"/proc/{self.pid(pod)}/task").iterdir())
            return len(tasks) > 1 or ") Z " not in (tasks[0] / "stat").read_text()
        except (OSError, IndexError):
            return False

    def stop(self, pod: str, how: signal.Signals = signal.SIGTERM) -> None:
        if self.is_running(pod):
            os.kill(self.pid(pod), how)
        assert until(lambda: not self.is_running(pod))
        shutil.rmtree(self.marker(pod), ignore_errors=True)

    def tls(self) -> ssl.SSLContext:
        """Every pod has its service's name in its certificate, and not its address."""
        context = ssl.create_default_context(cafile=self.folder / "certs/ca.pem")
        context.check_hostname = False
        return context

    def is_ready(self, pod: str) -> bool:
        try:
            with urllib.request.urlopen(f"{self.url(pod)}/readyz", context=self.tls(), timeout=2):
                return True
        except OSError:
            return False

    def kubectl(self, words: list[str]) -> bool:
        """Knows only what files/restart.sh asks."""
        match words:
            case ["get", _, "--output=jsonpath={.metadata.generation}"]:
                print(1)
            case ["get", _, "--output=jsonpath={.status.updateRevision}"]:
                print(revision_of(self.spec("leaseflow-store-0")))
            case ["get", "pods", *_]:
                for pod in (it.name for it in self.folder.glob("leaseflow-store-*")):
                    revision = (self.folder / pod / "revision").read_text()
                    print(f"{pod},{revision},,{self.is_ready(pod)},,{self.pid(pod)}")
            case ["wait", "--for=jsonpath={.status.observedGeneration}=1", *_]:
                pass
            case ["create", "--raw", path, "--filename=-"]:
                pod = json.load(sys.stdin)["metadata"]["name"]
                assert path.endswith(f"/pods/{pod}/eviction")
                self.stop(pod)
                self.start(pod)
            case _:
                raise ValueError(words)
        return True


if __name__ == "__main__":
    sys.exit(not Cluster(Path(os.environ["CLUSTER"])).kubectl(sys.argv[1:]))
