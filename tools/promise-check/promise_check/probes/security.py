"""Tokens and their scopes, browsers, and certificates."""

import functools
import http.client
import json
import shutil
import ssl
import time

from ..lab import SCRATCH, Answer, call, cli, together, until
from .cluster import Cluster, kill, start
from .expecting import expect

SCOPES = ["monitor", "read", "run:none", "run", "run,read", "consume:t", "consume", "deploy"]
SCOPES += ["backup", "read:k"]
READERS = {"read", "run,read"}
READERS_OF_K = READERS | {"read:k"}
RUNNERS = {"run", "run,read"}
MONITORS = {"monitor", "read", "run,read", "deploy"}
ONLY_ADMINS = set()
# Each call, and which of those scopes may make it.
ALLOWED = {
    "GET /metrics": MONITORS,
    "GET /v1/status": MONITORS,
    "GET /v1/overview": MONITORS,
    "GET /v1/deployments": MONITORS,
    "GET /v1/trial": MONITORS,
    "GET /v1/upgrade": MONITORS,
    "GET /v1/keys/k": READERS_OF_K,
    "GET /v1/keys/other": READERS,
    "GET /v1/keys?prefix=k": READERS_OF_K,
    "GET /v1/keys?prefix=": READERS,
    "POST /v1/ranges/k": READERS_OF_K,
    "GET /v1/leases/k": READERS_OF_K,
    "GET /v1/outcomes/i": READERS,
    "GET /v1/export": READERS,
    "GET /v1/export?prefix=k": READERS_OF_K,
    "GET /v1/dead-letters": READERS,
    "POST /v1/workflows/none": RUNNERS | {"run:none"},
    "POST /v1/workflows/echo": RUNNERS,
    "POST /v1/watch/none": RUNNERS | {"run:none"},
    "POST /v1/outcomes/i/cancel": {"run,read"},
    "POST /v1/dry-runs/none": {"run,read"},
    "POST /v1/topics/t/receive": {"consume", "consume:t"},
    "POST /v1/topics/u/ack": {"consume"},
    "POST /v1/topics/u/lease": {"consume"},
    "POST /v1/topics/u/release": {"consume"},
    "POST /v1/topics/u/peek": {"consume"},
    "POST /v1/topics/leaseflow.dead-letters/receive": {"consume"},
    "POST /v1/deployments": {"deploy"},
    "POST /v1/deployments/9/rollback": {"deploy"},
    "POST /v1/trials": {"deploy"},
    "PUT /v1/trials/9": {"deploy"},
    "POST /v1/trials/9/promote": {"deploy"},
    "POST /v1/trials/9/stop": {"deploy"},
    "GET /v1/backup": {"backup"},
    "POST /v1/restore": ONLY_ADMINS,
    "POST /v1/restore/batches": ONLY_ADMINS,
    "POST /v1/restore/parts": ONLY_ADMINS,
    "GET /v1/archive": MONITORS,
    "PUT /v1/archive": ONLY_ADMINS,
    "DELETE /v1/archive": ONLY_ADMINS,
    "GET /v1/standby": MONITORS,
    "PUT /v1/standby": ONLY_ADMINS,
    "POST /v1/standby/promote": ONLY_ADMINS,
    "GET /v1/changes": READERS,
    "GET /v1/history/k": READERS_OF_K,
    "GET /v1/past/k": READERS_OF_K,
    "PUT /v1/id-window": ONLY_ADMINS,
    "GET /v1/tokens": ONLY_ADMINS,
    "POST /v1/tokens": ONLY_ADMINS,
    "DELETE /v1/tokens/x": ONLY_ADMINS,
    "DELETE /v1/tokens/exchange": ONLY_ADMINS,
    "GET /v1/issuers": ONLY_ADMINS,
    "POST /v1/issuers": ONLY_ADMINS,
    "DELETE /v1/issuers/x": ONLY_ADMINS,
    "GET /v1/audit": ONLY_ADMINS,
    "PUT /v1/audit": ONLY_ADMINS,
    "DELETE /v1/audit": ONLY_ADMINS,
    "POST /v1/upgrade/finalize": ONLY_ADMINS,
}
FROM_ELSEWHERE = [
    {"Origin": "http://evil.example"},
    {"Origin": "null"},
    {"Sec-Fetch-Site": "cross-site"},
    {"Host": "evil.example:7400"},
]


@functools.cache
def trusting(authority):
    return ssl.create_default_context(cafile=authority)


def ask(cluster, token, request, body=None, id=None, node=None):
    """Calls over TLS, by default to the first worker. The answer's body is text."""
    address = (node or cluster.workers[0]).url.removeprefix("https://")
    context = trusting(cluster.authority)
    connection = http.client.HTTPSConnection(address, context=context, timeout=15)
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    headers |= {"Idempotency-Key": id} if id else {}
    connection.request(*request.split(), body and json.dumps(body), headers)
    response = connection.getresponse()
    return Answer(response.status, response.read().decode(errors="replace"), response.headers)


def try_every_scope(cluster, tokens):
    for request, allowed in ALLOWED.items():
        body = None if request.startswith("GET") else {"max": 1}
        for scope, token in (tokens | {"none": None, "wrong": "x" * 40}).items():
            status = ask(cluster, token, request, body).status
            if scope in allowed:
                expect(f"`{scope}` may {request}", status not in (401, 403), status)
            else:
                refusal = 403 if scope in SCOPES else 401
                expect(f"`{scope}` may not {request}", status == refusal, status)


def look_for_secrets(cluster, tokens):
    as_admin = functools.partial(ask, cluster, cluster.admin_token)
    together(lambda _: as_admin("POST /v1/workflows/add", {"key": "SECRET"}), range(600), 4)
    as_admin("POST /v1/workflows/code", "throw new Error('SECRET')", id="mine")
    time.sleep(1.5)
    for request in "GET /metrics", "GET /v1/status", "GET /v1/overview":
        for node in cluster.workers:
            text = ask(cluster, tokens["monitor"], request, node=node).body
            expect(f"{request} names no key or message to `monitor`", "SECRET" not in text)
    reused = ask(cluster, tokens["run"], "POST /v1/workflows/none", 1, id="mine")
    expect("`original` needs `read`", reused.status == 422 and "SECRET" not in reused.body, reused)
    files = [file for file in cluster.dir.rglob("*") if file.is_file()]
    telling = [file for file in files if tokens["run"].encode() in file.read_bytes()]
    expect("no token is stored or logged", not telling, telling)


def come_as_a_stranger(cluster):
    store = cluster.stores[0]
    metrics = ask(cluster, None, "GET /metrics", node=store)
    expect("a store node's metrics need a token", metrics.status == 401, metrics)
    plain = call(cluster.urls[0].replace("https", "http"), "GET", "/v1/keys/SECRET")
    expect("plain HTTP gets nothing", plain.status != 200, plain)
    cli("certs", "issue", "stranger", "--dir", "strange")
    for flags in [], ["--tls-dir", "strange/nodes/stranger"]:
        done = cli("stores", "balance", "--stores", store.peer_address, *flags, check=False)
        expect("a stranger cannot use a peer port", done.returncode == 1)


def lose_the_store(cluster):
    kill(*cluster.stores)
    time.sleep(6)
    requests = "GET /v1/keys/k", "GET /metrics"
    statuses = [ask(cluster, cluster.admin_token, request).status for request in requests]
    expect("a node out of touch trusts tokens only to monitor", statuses == [503, 200], statuses)
    # Each of these now waits for some other node, and would name it to an operator.
    shutil.rmtree(cluster.stores[0].marker_dir)
    kill(cluster.workers[0])
    for node in *cluster.workers, cluster.stores[0]:
        if not node.is_alive():
            start(node)
            time.sleep(4)
        answer = ask(cluster, None, "GET /readyz", node=node)
        expect(
            f"{node.name} names no address to a stranger", "127.0.0.1" not in answer.body, answer
        )


def access():
    cluster = Cluster(tls=True)
    tokens = {
        scope: cluster.cli("tokens", "create", f"t{number}", "--scopes", scope).stdout.strip()
        for number, scope in enumerate(SCOPES)
    }
    time.sleep(1.5)
    try_every_scope(cluster, tokens)
    look_for_secrets(cluster, tokens)
    come_as_a_stranger(cluster)
    lose_the_store(cluster)
    kill(*cluster.nodes)

    unsecured = Cluster()
    for headers in FROM_ELSEWHERE:
        at_a_worker = unsecured.run("none", 0, headers=headers)
        at_a_store = call(unsecured.stores[0].url, "GET", "/metrics", None, headers)
        is_refused = at_a_worker.status == at_a_store.status == 403
        expect(f"a browser with {headers} is refused", is_refused, (at_a_worker, at_a_store))


def certificates():
    cluster = Cluster(workers=3, tls=True)
    read = "get", "n", "--url", cluster.urls[0]

    def certs(*words):
        cli("certs", *words, "--dir", cluster.dir / "certs")
        time.sleep(3)

    def commits(worker):
        words = "run", "add", '{"key": "n"}', "--timeout-ms", 8000
        return cluster.exit_code(*words, worker=worker) == 0

    shutil.copytree(cluster.dir / "certs/nodes/worker-2", SCRATCH / "stolen")
    expect("a worker commits", commits(2))
    certs("revoke", "worker-2")
    expect("a revoked worker is cut off, and the rest go on", commits(0) and not commits(2))
    for words in ("stores", "balance", "--stores", cluster.stores[0].peer_address), read:
        done = cli(*words, "--tls-dir", "stolen", check=False)
        expect(f"its key no longer opens `{words[0]}`", done.returncode == 1)

    shutil.copytree(cluster.dir / "certs/nodes/worker-1", SCRATCH / "old")
    certs("rotate")
    certs("issue", "operator", *(f"{node.name}=127.0.0.1" for node in cluster.nodes))
    certs("retire")
    for worker in range(3):
        is_back = until(functools.partial(commits, worker), 30)
        expect(f"worker-{worker} takes a new authority with no restart", is_back)
    done = cli(*read, "--tls-dir", "old", "--ca", cluster.authority, check=False)
    expect("and the old one opens nothing", done.returncode == 1)
