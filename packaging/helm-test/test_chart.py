"""Checks ../helm with Helm and Kubernetes's schemas, and runs its pods' commands as processes."""

import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import yaml
from kubernetes_validate.utils import all_versions, validate
from leaseflow import Client, _host, _worker

from pods import PATIENCE_S, Cluster, until

ROOT = Path(__file__).resolve().parents[2]
HELM = shutil.which("helm") or ROOT / "target/helm/bin/helm"
PROGRAM = Path(os.environ.get("LEASEFLOW_BIN", ROOT / "target/release/leaseflow"))
NEEDED = ["--set-string=clusterId=0123abcd", "--set=image.repository=example.com/leaseflow"]
STORES = [f"leaseflow-store-{index}" for index in range(3)]
WORKERS = [f"leaseflow-worker-{index}" for index in range(3)]


def run(*words, **options):
    done = subprocess.run(words, capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def render(*settings):
    sets = [f"--set={it}" for it in settings]
    text = run(HELM, "template", "leaseflow", ROOT / "packaging/helm", *NEEDED, *sets)
    return [it for it in yaml.safe_load_all(text) if it]


def named(objects, kind, name):
    (found,) = (it for it in objects if (it["kind"], it["metadata"]["name"]) == (kind, name))
    return found


def test_the_chart_passes_helm_and_the_schemas_of_kubernetes():
    run(HELM, "lint", "--strict", ROOT / "packaging/helm", *NEEDED)
    objects = render("monitoring.enabled=true", "archive.secretName=s3", "store.storageClassName=a")
    for it, version in itertools.product(objects, [min, max]):
        if not it["apiVersion"].startswith("monitoring.coreos.com"):
            validate(it, version(all_versions()), strict=True)
    docs = ROOT / "docs/operations"
    rules = named(objects, "PrometheusRule", "leaseflow")["spec"]
    assert rules == yaml.safe_load((docs / "alerts.yml").read_text())
    board = named(objects, "ConfigMap", "leaseflow-grafana")["data"]["leaseflow.json"]
    assert board == (docs / "grafana.json").read_text()
    for role in ["worker", "store"]:
        (endpoint,) = named(objects, "PodMonitor", f"leaseflow-{role}")["spec"][
            "podMetricsEndpoints"
        ]
        assert f'job=\\"{endpoint["relabelings"][0]["replacement"]}\\"' in json.dumps(rules)


def test_a_cluster_id_that_yaml_has_made_a_number_is_refused():
    with pytest.raises(AssertionError, match="in quotes"):
        run(HELM, "template", "a", ROOT / "packaging/helm", NEEDED[1], "--set=clusterId=1234")


def test_no_number_in_the_values_is_written_as_another(tmp_path):
    values = tmp_path / "values.yaml"
    template = [HELM, "template", "a", ROOT / "packaging/helm", *NEEDED, "--values", values]
    values.write_text("store: {env: {LEASEFLOW_CACHE_MIB: 1048576}}")
    assert 'value: "1048576"' in run(*template)
    values.write_text("image: {tag: 20270110}")
    with pytest.raises(AssertionError, match="image.tag in quotes"):
        run(*template)


def test_every_container_has_the_resources_that_a_quota_asks_for():
    for pod in (
        it["spec"]["template"]["spec"] for it in render() if "template" in it.get("spec", {})
    ):
        for container in pod["containers"] + pod.get("initContainers", []):
            assert {"cpu", "memory"} <= set(container["resources"]["requests"])
            assert "memory" in container["resources"]["limits"]


def said(container, folder, **env):
    """What a container would run."""
    script = container["args"][0].replace("exec ", 'echo "${LEASEFLOW_ZONE-none}" ')
    env = {"POD_IP": "10.0.0.1", "POD_ZONE": "", "LEASEFLOW_DIR": folder} | env
    return run("sh", "-c", script, env=os.environ | env)


def test_a_pod_creates_a_replica_only_on_an_empty_volume_and_before_create_until(tmp_path):
    stores = named(render(), "StatefulSet", "leaseflow-store")["spec"]
    assert stores["updateStrategy"] == {"type": "OnDelete"}
    (create,) = stores["template"]["spec"]["initContainers"]
    past, future = (str(int(time.time()) + seconds) for seconds in [-3600, 3600])
    scripts = [said(create, tmp_path, CREATE_UNTIL=it) for it in ["", past, future]]
    assert scripts == ["", "", "none leaseflow store --create\n"]
    (tmp_path / "data").mkdir()
    assert said(create, tmp_path, CREATE_UNTIL=future) == ""


def test_a_pod_may_have_an_ipv6_address(tmp_path):
    workers = named(render(), "Deployment", "leaseflow-worker")["spec"]["template"]["spec"]
    assert said(workers["containers"][0], tmp_path, POD_IP="fd00::5", POD_ZONE="a") == (
        "a leaseflow worker --listen [::]:7400 --advertise https://[fd00::5]:7400"
        " --peer-listen [fd00::5]:7401\n"
    )


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    (tmp_path / "network").write_text(f"127.{random.randrange(1, 250)}.{random.randrange(250)}")
    (tmp_path / "leaseflow").symlink_to(PROGRAM.resolve())
    kubectl = tmp_path / "kubectl"
    kubectl.write_text(f'#!/bin/sh\nexec "{sys.executable}" "{Path(__file__).parent}/pods.py" "$@"')
    kubectl.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.setenv("CLUSTER", str(tmp_path))
    cluster = Cluster(tmp_path)
    # Commands have no DNS here, so they use one pod's address.
    hosts = f"leaseflow-workers,{cluster.address(WORKERS[0])}"
    names = ["store=leaseflow-store", f"worker={hosts}", "operator"]
    run(PROGRAM, "certs", "issue", *names, cwd=tmp_path)
    cluster.apply(render())
    try:
        with monkeypatch.context() as creating:
            creating.setenv("CREATE_UNTIL", str(int(time.time()) + 1800))
            for pod in STORES + WORKERS:
                cluster.start(pod)
        assert until(lambda: all(map(cluster.is_ready, STORES + WORKERS)))
        yield cluster
    finally:
        for pid_file in tmp_path.glob("*/pid"):
            cluster.stop(pid_file.parent.name, signal.SIGKILL)


@pytest.fixture
def service(cluster, monkeypatch):
    """The pods that the workers' headless service gives for its name."""
    assert named(render(), "Service", "leaseflow-workers")["spec"]["clusterIP"] == "None"
    pods, look_up = list(WORKERS), socket.getaddrinfo

    def serve(name, *args, **options):
        hosts = map(cluster.address, list(pods)) if name == "leaseflow-workers" else [name]
        return [it for host in hosts for it in look_up(host, *args, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", serve)
    return pods


def deploy(cluster):
    """Gives an operator's flags, and a maker of clients that have the service's name alone."""
    certs = cluster.folder / "certs"
    operator = ["--url", cluster.url(WORKERS[0]), "--tls-dir", certs / "nodes/operator"]
    run(PROGRAM, "deploy", ROOT / "sdk/typescript/test/workflows.ts", *operator)
    token = run(PROGRAM, "tokens", "create", "app", "--scopes", "run,read", *operator).strip()
    options = {"token": token, "ca_file": certs / "ca.pem", "timeout_s": PATIENCE_S}
    return operator, lambda: Client("https://leaseflow-workers:7400", **options)


def test_running_clients_spread_over_workers_that_are_added(cluster, service, monkeypatch):
    _, connect = deploy(cluster)
    used, attempt = set(), _worker.Worker.attempt
    monkeypatch.setattr(
        _worker.Worker, "attempt", lambda it, *args: used.add(it.ip) or attempt(it, *args)
    )
    monkeypatch.setattr(_host, "LOOKUP_INTERVAL_S", 0.1)
    # That a worker draws none of so many is as likely as 1 in 10^10.
    clients, counts = [connect() for _ in range(80)], itertools.count(1)

    def all_are_used():
        for client in clients:
            assert client.run("increment", {"keys": ["paid"]}) == [next(counts)]
        return used == set(map(cluster.address, service))

    service.pop()
    assert until(all_are_used)
    cluster.start("leaseflow-worker-3")
    service += [WORKERS[2], "leaseflow-worker-3"]
    assert until(all_are_used)
    for client in clients:
        client.close()


def upgrade(cluster, *settings):
    """Gives whether the chart's job succeeded, and how many store nodes it restarted."""
    before = set(map(cluster.pid, STORES))
    cluster.apply(render("restart.pauseSeconds=0", f"restart.timeout={PATIENCE_S}s", *settings))
    (job,) = cluster.template("leaseflow-restart", "Job")["containers"]
    env = os.environ | {it["name"]: it["value"] for it in job["env"]}
    done = subprocess.run(job["command"], env=env, check=False)
    return done.returncode == 0, len(set(map(cluster.pid, STORES)) - before)


def test_an_upgrade_under_load_loses_no_payment_and_restarts_no_node_while_one_is_down(
    cluster, service
):
    operator, connect = deploy(cluster)
    assert "zone-2" in run(PROGRAM, "status", "--json", *operator)
    has_ended = threading.Event()

    def pay(key):
        with connect() as client:
            for count in itertools.count(1):
                assert client.run("increment", {"keys": [key]}) == [count]
                if has_ended.wait(0.005):
                    return count

    with ThreadPoolExecutor() as threads:
        counts = threads.map(pay, "abcd")
        try:
            assert upgrade(cluster) == (True, 0)
            change = "store.env.LEASEFLOW_CACHE_MIB=256"
            # It has the change already, or the job would begin by replacing it.
            cluster.apply(render(change))
            cluster.stop(STORES[2], signal.SIGKILL)
            cluster.start(STORES[2])
            cluster.stop(STORES[2], signal.SIGKILL)
            assert upgrade(cluster, change, "restart.timeout=3s") == (False, 0)
            cluster.start(STORES[2])
            assert upgrade(cluster, change) == (True, 2)
            for pod in WORKERS:
                cluster.stop(pod)
                cluster.start(pod)
                assert until(lambda pod=pod: cluster.is_ready(pod))
        finally:
            has_ended.set()
        counts = list(counts)
    assert [int(run(PROGRAM, "get", key, *operator)) for key in "abcd"] == counts
