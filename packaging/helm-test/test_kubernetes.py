"""Runs the chart's job against a real API server and its controllers.

No kubelet runs, so each test says which pods are ready.
"""

import itertools
import json
import os
import shutil
import socket
import subprocess

import pytest

from pods import PATIENCE_S, until
from test_chart import HELM, NEEDED, ROOT, named, render, run

PROGRAMS = ROOT / "target/kubernetes/bin"
CHANGE = "store.env.LEASEFLOW_CACHE_MIB=256"
namespaces = (f"test-{number}" for number in itertools.count())


def free_ports(count):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [it.getsockname()[1] for it in listeners]
    for listener in listeners:
        listener.close()
    return ports


class Server:
    def __init__(self, folder, port):
        self.folder, self.url = folder, f"https://127.0.0.1:{port}"

    def env(self, token="admin", namespace="default"):
        """All that a program needs to reach this server, and no other."""
        cluster = {"server": self.url, "certificate-authority": str(self.folder / "api.crt")}
        context = {"cluster": "it", "user": "it", "namespace": namespace}
        config = self.folder / f"{namespace}-{token[-8:]}.json"
        parts = {"cluster": cluster, "user": {"token": token}, "context": context}
        lists = {f"{kind}s": [{"name": "it", kind: it}] for kind, it in parts.items()}
        config.write_text(
            json.dumps({"apiVersion": "v1", "kind": "Config", "current-context": "it", **lists})
        )
        path = f"{PROGRAMS}:{os.environ['PATH']}"
        return {
            "KUBECONFIG": str(config),
            "HOME": str(self.folder),
            "PATH": path,
            "GOMAXPROCS": "2",
        }


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    folder, (port, etcd, peers) = tmp_path_factory.mktemp("kubernetes"), free_ports(3)
    server, processes = Server(folder, port), []
    env = server.env()

    def start(words):
        with (folder / "log").open("a") as log:
            processes.append(
                subprocess.Popen(words.split(), cwd=folder, env=env, stdout=log, stderr=log)
            )

    def is_up():
        asking = ["kubectl", "get", "--raw=/readyz"]
        return subprocess.run(asking, env=env, capture_output=True, check=False).returncode == 0

    certify = "openssl req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.crt -subj /CN=api"
    run(*certify.split(), "-addext", "subjectAltName=IP:127.0.0.1", cwd=folder)
    (folder / "tokens.csv").write_text("admin,admin,1,system:masters\n")
    try:
        start(f"""etcd --data-dir=etcd --unsafe-no-fsync --listen-peer-urls=http://127.0.0.1:{peers}
            --listen-client-urls=http://127.0.0.1:{etcd} --advertise-client-urls=http://127.0.0.1:{etcd}""")
        start(f"""kube-apiserver --etcd-servers=http://127.0.0.1:{etcd} --secure-port={port}
            --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --endpoint-reconciler-type=none
            --service-cluster-ip-range=10.0.0.0/24 --tls-cert-file=api.crt --tls-private-key-file=api.key
            --authorization-mode=RBAC --token-auth-file=tokens.csv --disable-admission-plugins=ServiceAccount
            --service-account-issuer={server.url} --service-account-key-file=api.key
            --service-account-signing-key-file=api.key""")
        assert until(is_up), (folder / "log").read_text()[-4000:]
        start(f"""kube-controller-manager --kubeconfig={env["KUBECONFIG"]} --leader-elect=false
            --controllers=statefulset,disruption --secure-port=0""")
        yield server
    finally:
        for process in processes:
            process.kill()
            process.wait()


class Release:
    """The chart, in a namespace of its own."""

    def __init__(self, server):
        self.server, self.namespace = server, next(namespaces)
        self.env = server.env(namespace=self.namespace)
        self.jobs, self.settings = [], []
        self.kubectl("create", "namespace", self.namespace)

    def kubectl(self, *words, **options):
        return run("kubectl", *words, env=self.env, **options)

    def upgrade(self, *settings):
        self.settings = settings
        install = [HELM, "upgrade", "--install", "--no-hooks", "leaseflow", ROOT / "packaging/helm"]
        run(*install, *NEEDED, *(f"--set={it}" for it in settings), env=self.env)
        nodes = "statefulset/leaseflow-store"
        generation = self.kubectl("get", nodes, "--output=jsonpath={.metadata.generation}")
        observed = f"--for=jsonpath={{.status.observedGeneration}}={generation}"
        self.kubectl("wait", observed, f"--timeout={PATIENCE_S}s", nodes)

    def uids(self):
        pods = json.loads(self.kubectl("get", "pods", "--output=json"))["items"]
        return {int(it["metadata"]["name"][-1]): it["metadata"]["uid"] for it in pods}

    def set_ready(self, index, is_ready=True, **more):
        assert until(lambda: index in self.uids())
        status = {
            "phase": "Running",
            "conditions": [{"type": "Ready", "status": str(is_ready)}],
            **more,
        }
        patch = json.dumps({"status": status})
        self.kubectl(
            "patch", "pod", f"leaseflow-store-{index}", "--subresource=status", "--patch", patch
        )

    def await_budget(self, healthy):
        field = "--output=jsonpath={.status.currentHealthy}"
        assert until(lambda: self.kubectl("get", "pdb", "leaseflow-store", field) == str(healthy))

    def await_replacement(self, index, before):
        assert until(lambda: self.uids().get(index) not in (None, before[index]))

    def start_job(self, timeout_s=PATIENCE_S, first_in_path=None):
        """With its own service account."""
        objects = render("restart.pauseSeconds=0", f"restart.timeout={timeout_s}s", *self.settings)
        (job,) = named(objects, "Job", "leaseflow-restart")["spec"]["template"]["spec"][
            "containers"
        ]
        token = self.kubectl("create", "token", "leaseflow-restart").strip()
        env = self.server.env(token, self.namespace) | {
            it["name"]: it["value"] for it in job["env"]
        }
        env["NAMESPACE"] = self.namespace
        if first_in_path:
            env["PATH"] = f"{first_in_path}:{env['PATH']}"
        self.jobs.append(subprocess.Popen(job["command"], env=env))
        return self.jobs[-1]


@pytest.fixture
def release(server):
    release = Release(server)
    release.upgrade()
    for index in range(3):
        release.set_ready(index)
    release.await_budget(3)
    yield release
    for job in release.jobs:
        job.kill()
        job.wait()


def test_no_node_is_taken_while_another_is_down_though_that_fell_during_a_wait(release):
    before = release.uids()
    release.upgrade(CHANGE)
    job = release.start_job()
    release.await_replacement(0, before)
    release.set_ready(2, False)
    release.set_ready(0)
    release.await_replacement(2, before)
    assert release.uids()[1] == before[1]
    release.set_ready(2)
    release.await_replacement(1, before)
    release.set_ready(1)
    assert job.wait(PATIENCE_S) == 0


def test_the_api_server_refuses_a_restart_that_the_job_has_decided_on_too_early(release, tmp_path):
    before = release.uids()
    release.upgrade(CHANGE)
    asked, go, kubectl = (tmp_path / it for it in ["asked", "go", "kubectl"])
    kubectl.write_text(f"""#!/bin/sh
        case $1 in create | delete) touch {asked}; until [ -e {go} ]; do sleep 0.1; done ;; esac
        exec {shutil.which("kubectl", path=release.env["PATH"])} "$@"
    """)
    kubectl.chmod(0o755)
    job = release.start_job(timeout_s=0, first_in_path=tmp_path)
    assert until(asked.exists)
    release.set_ready(1, False)
    release.await_budget(2)
    go.touch()
    assert job.wait(PATIENCE_S) == 1
    assert release.uids() == before


def test_a_rollback_replaces_the_pod_that_an_upgrade_broke(release):
    before = release.uids()
    release.upgrade("image.tag=mistyped")
    job = release.start_job()
    release.await_replacement(0, before)
    release.set_ready(0, False)
    job.kill()
    broken = release.uids()
    release.upgrade()
    job = release.start_job()
    release.await_replacement(0, broken)
    release.set_ready(0)
    assert job.wait(PATIENCE_S) == 0
    assert [release.uids()[it] for it in (1, 2)] == [before[it] for it in (1, 2)]


def test_pods_that_cannot_start_are_replaced_together(release):
    state = {"waiting": {"reason": "CrashLoopBackOff"}}
    container = {
        "name": "store",
        "state": state,
        "image": "",
        "imageID": "",
        "ready": False,
        "restartCount": 1,
    }
    for index in range(3):
        release.set_ready(index, False, containerStatuses=[container])
    before = release.uids()
    release.upgrade(CHANGE)
    release.start_job()
    for index in range(3):
        release.await_replacement(index, before)


def test_a_dead_node_that_was_replaced_leaves_room_for_one_eviction(release):
    release.set_ready(1, False)
    release.await_budget(2)
    release.upgrade("store.replicas=4", "store.removed={1}")
    release.set_ready(3)
    release.await_budget(3)

    def evict(pod):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
        path = f"/api/v1/namespaces/{release.namespace}/pods/{pod}/eviction"
        release.kubectl("create", "--raw", path, "--filename=-", input=json.dumps(eviction))

    evict("leaseflow-store-0")
    with pytest.raises(AssertionError, match="disruption budget"):
        evict("leaseflow-store-2")
