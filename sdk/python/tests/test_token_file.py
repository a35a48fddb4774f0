"""A token file that is replaced under load, with tokens and with an issuer's JWT."""

import base64
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import PATIENCE_S, Cluster

from leaseflow import Client, RefusedError


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("secured"), is_secured=True) as cluster:
        yield cluster


def encode(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


@pytest.fixture
def issuer(tmp_path):
    """Its URL, and a function that signs a JWT for a subject, by Ed25519."""

    def openssl(*arguments):
        return subprocess.check_output(["openssl", *arguments], cwd=tmp_path)

    openssl("genpkey", "-algorithm", "ed25519", "-out", "key")
    public = openssl("pkey", "-in", "key", "-pubout", "-outform", "DER")[-32:]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            keys = [{"kty": "OKP", "crv": "Ed25519", "x": encode(public)}]
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"issuer": url, "jwks_uri": url, "keys": keys}).encode())

    def sign(subject):
        claims = {"iss": url, "aud": "leaseflow", "sub": subject, "exp": int(time.time()) + 3600}
        message = ".".join(encode(json.dumps(it).encode()) for it in [{"alg": "EdDSA"}, claims])
        (tmp_path / "message").write_text(message)
        signature = openssl("pkeyutl", "-sign", "-rawin", "-inkey", "key", "-in", "message")
        return f"{message}.{encode(signature)}"

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield url, sign
        server.shutdown()


def eventually(look):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return found


@pytest.mark.parametrize("batching", [True, False])
def test_a_token_file_is_replaced_under_load_and_no_call_fails(
    cluster, issuer, tmp_path, monkeypatch, batching
):
    (url, sign), name, file = issuer, f"file-{batching}", tmp_path / "token"

    def replace(text):
        (tmp_path / "next").write_text(text, encoding="utf-8")
        (tmp_path / "next").replace(file)

    ca_file = cluster.dir / "certs/ca.pem"
    with monkeypatch.context() as patch:
        patch.setenv("LEASEFLOW_TOKEN_FILE", str(file))
        client = Client(cluster.urls, ca_file=ca_file, timeout_s=PATIENCE_S, batching=batching)
    with pytest.raises(RefusedError, match="token file"):
        client.get("a")
    rule = ["--issuer", url, "--audience=leaseflow", "--claim=sub=app", "--scopes=run"]
    cluster.operate("issuers", "add", name, *rule)
    replace(sign("stranger"))
    with pytest.raises(RefusedError, match="match no issuer"):
        client.get("a")

    replace(cluster.operate("tokens", "create", name, "--scopes=run"))
    done, is_over = [], threading.Event()

    def keep_paying():
        while not is_over.is_set():
            done.append(client.run("increment", {"keys": [name]}))

    def some_more():
        goal = len(done) + 50
        eventually(lambda: len(done) >= goal or any(it.done() for it in paying))

    with ThreadPoolExecutor() as threads:
        paying = [threads.submit(keep_paying) for _ in range(4)]
        try:
            some_more()
            replace(sign("app"))
            cluster.operate("tokens", "revoke", name)
            some_more()
            # Its JWT is still good, so it gets another token.
            cluster.operate("tokens", "revoke", f"{name}/app")
            some_more()
        finally:
            is_over.set()
    assert [it.exception() for it in paying] == [None] * 4

    def count():
        with suppress(RefusedError):
            return client.get(name)

    # The earlier token is still good, so only the change itself can tell the client.
    # As some editors save it.
    replace("\ufeff" + cluster.operate("tokens", "create", name, "--scopes", f"read:{name}"))
    assert eventually(count) == len(done)
    client.close()
    with pytest.raises(ValueError, match="not both"):
        Client(cluster.urls, token="x", token_file=file)
