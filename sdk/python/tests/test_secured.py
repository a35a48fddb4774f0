"""The clients against a real cluster with TLS and tokens."""

import shutil
import ssl
import subprocess
from contextlib import suppress

import pytest
from conftest import PROGRAM, Cluster

from leaseflow import AddressError, Client, RefusedError


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("secured"), is_secured=True) as cluster:
        yield cluster


def refusal(call):
    with pytest.raises(RefusedError) as caught:
        call()
    return caught.value


def test_a_token_does_what_its_scopes_allow_and_no_more(connect, cluster, kind):
    token = cluster.operate("tokens", "create", kind, "--scopes", "run:increment").strip()
    client = connect(cluster.urls, token=token, ca_file=cluster.dir / "certs/ca.pem")
    assert client.run("increment", {"keys": [kind]}, id=kind) == [1]
    assert refusal(lambda: client.get(kind)).code == "forbidden"
    reused = refusal(lambda: client.run("increment", {"keys": []}, id=kind))
    assert (reused.code, reused.original) == ("id_reused", None)


def test_the_token_may_come_from_the_environment(connect, cluster, monkeypatch):
    monkeypatch.setenv("LEASEFLOW_TOKEN", (cluster.dir / "admin.token").read_text().strip())
    assert connect(cluster.urls, ca_file=cluster.dir / "certs/ca.pem").get("absent") is None


@pytest.mark.parametrize("token", [None, "wrong"])
def test_a_missing_or_wrong_token_is_refused(connect, cluster, token):
    client = connect(cluster.urls, token=token, ca_file=cluster.dir / "certs/ca.pem")
    assert refusal(lambda: client.get("a")).code == "unauthenticated"


def test_an_untrusted_cluster_fails_at_once(connect, cluster):
    with pytest.raises(AddressError, match="certificate"):
        connect(cluster.urls).get("a")


def test_a_client_comes_to_trust_an_authority_that_is_put_in_its_file(connect, cluster, tmp_path):
    subprocess.run(
        [PROGRAM, "certs", "issue", "other=localhost", "--dir", tmp_path / "other"], check=True
    )
    client = connect(cluster.urls, ca_file=tmp_path / "other/ca.pem")
    assert refusal(lambda: client.get("a")).code == "bad_address"
    shutil.copy(cluster.dir / "certs/ca.pem", tmp_path / "other")
    with suppress(RefusedError):
        client.get("a")
    assert refusal(lambda: client.get("a")).code == "unauthenticated"


def test_a_client_does_not_believe_a_revoked_certificate(connect, cluster, tmp_path):
    ca_file = shutil.copy(cluster.dir / "certs/ca.pem", tmp_path)
    for names, code in [("store-*", "unauthenticated"), ("*", "bad_address")]:
        issued = sorted((cluster.dir / "certs/issued").glob(names))
        (tmp_path / "revoked.pem").write_text("".join(it.read_text().strip() for it in issued))
        refused = refusal(lambda: connect(cluster.urls, ca_file=ca_file).get("a"))
        assert refused.code == code
    assert "revoked" in str(refused)


def test_a_revocation_is_heeded_after_a_change_of_directory(cluster, tmp_path, monkeypatch):
    shutil.copy(cluster.dir / "certs/ca.pem", tmp_path)
    issued = (cluster.dir / "certs/issued").iterdir()
    (tmp_path / "revoked.pem").write_text("".join(it.read_text() for it in issued))
    monkeypatch.chdir(tmp_path)
    with Client(cluster.urls, ca_file="ca.pem", timeout_s=60) as client:
        monkeypatch.undo()
        assert "is revoked" in str(refusal(lambda: client.get("a")))


def test_an_authority_may_be_in_the_trusted_form(cluster, tmp_path):
    text, own = (cluster.dir / "certs/ca.pem").read_text(), tmp_path / "ca.pem"
    for start in ["", "\n\ufeff"]:
        own.write_text(start + text.replace(" CERTIFICATE-", " TRUSTED CERTIFICATE-"), "utf-8")
        with Client(cluster.urls, ca_file=own, timeout_s=60) as client:
            assert refusal(lambda: client.get("a")).code == "unauthenticated"
    issued = "".join(it.read_text() for it in (cluster.dir / "certs/issued").iterdir())
    (tmp_path / "revoked.pem").write_text(issued.replace(" CERTIFICATE-", " TRUSTED CERTIFICATE-"))
    with Client(cluster.urls, ca_file=own, timeout_s=60) as client:
        assert "is revoked" in str(refusal(lambda: client.get("a")))


def block(label, contents=b"\x30\x00"):
    return ssl.DER_cert_to_PEM_cert(contents).replace(" CERTIFICATE-", f" {label}-")


SETTINGS = bytes.fromhex("300ca00a06082b06010505070302")
LISTS = {
    "same key": (lambda it: block("CERTIFICATE", it.replace(b"worker", b"former")), "is revoked"),
    "settings": (lambda it: block("TRUSTED CERTIFICATE", it + SETTINGS), "is revoked"),
    "old label": (lambda it: block("X509 CERTIFICATE", it), "is revoked"),
    "with a key": (lambda it: block("PRIVATE KEY") + block("CERTIFICATE", it), "is revoked"),
    "only a key": (lambda _: block("PRIVATE KEY"), "PRIVATE KEY"),
    "crl": (lambda _: block("X509 CRL"), "X509 CRL"),
    "damaged": (lambda it: block("CERTIFICATE", it[:200]), "number 1 cannot be read"),
    "no start": (lambda it: block("CERTIFICATE", it)[200:], "not PEM"),
}


@pytest.mark.parametrize("case", LISTS)
def test_each_block_of_revocations_is_understood_or_named(cluster, tmp_path, case):
    spell, cause = LISTS[case]
    files = (cluster.dir / "certs/issued").iterdir()
    issued = [ssl.PEM_cert_to_DER_cert(it.read_text()) for it in files]
    (tmp_path / "revoked.pem").write_text("".join(map(spell, issued)))
    own = shutil.copy(cluster.dir / "certs/ca.pem", tmp_path)
    with Client(cluster.urls, ca_file=own, timeout_s=60) as client:
        assert cause in str(refusal(lambda: client.get("a")))


def test_a_crl_among_the_authorities_is_named_and_a_key_may_stay(cluster, tmp_path):
    text, own = (cluster.dir / "certs/ca.pem").read_text(), tmp_path / "ca.pem"
    own.write_text((cluster.dir / "certs/ca.key").read_text() + text)
    with Client(cluster.urls, ca_file=own, timeout_s=60) as client:
        assert refusal(lambda: client.get("a")).code == "unauthenticated"
    own.write_text(text + block("X509 CRL"))
    with pytest.raises(OSError, match=r"ca\.pem has a block of X509 CRL"):
        Client(cluster.urls, ca_file=own)


def test_files_of_certificates_may_have_a_mark_and_are_named_if_in_utf_16(cluster, tmp_path):
    text, own = (cluster.dir / "certs/ca.pem").read_text(), tmp_path / "ca.pem"
    own.write_text(text, "utf-16")
    with pytest.raises(OSError, match=r"ca\.pem is not PEM in UTF-8"):
        Client(cluster.urls, ca_file=own)
    own.write_text(text, "utf-8-sig")
    with Client(cluster.urls, ca_file=own, timeout_s=60) as client:
        assert refusal(lambda: client.get("a")).code == "unauthenticated"
    (tmp_path / "revoked.pem").write_text(text, "utf-16-le")
    with (
        Client(cluster.urls, ca_file=own, timeout_s=60) as client,
        pytest.raises(AddressError, match="UTF-8"),
    ):
        client.get("a")


def test_the_keys_of_a_dict_are_not_sent_as_ids(cluster):
    with Client(cluster.urls, ca_file=cluster.dir / "certs/ca.pem") as client:
        assert refusal(lambda: client.ack("mail", {"id": "1", "value": 2})).code == "bad_request"
