"""Whom the feed and histories name as the caller of a commit."""

import time

from ..lab import cli, shell
from .archiving import ARCHIVE, FOLDER, catch_up, lines, status
from .cluster import Cluster
from .expecting import expect

PAYMENTS = 5


def caller_in_an_outage() -> None:
    """A token is made, used for ten cuts and revoked, all while the archive is out of reach."""
    cluster = Cluster(workers=1, stores=1, tls=True)
    cluster.cli("archive", "start", ARCHIVE)
    catch_up(cluster)
    shell("mount", "-t", "tmpfs", "-o", "ro", "outage", FOLDER)
    time.sleep(3)
    token = cluster.cli("tokens", "create", "ann", "--scopes", "run").stdout.strip()
    for _ in range(PAYMENTS):
        cli("run", "add", '{"key": "wallet"}', env=cluster.env | {"LEASEFLOW_TOKEN": token})
        time.sleep(1)
    # It takes effect, but fails since the archive has yet to hear of it.
    cluster.cli("tokens", "revoke", "ann", "--timeout-ms", 2000, check=False)
    time.sleep(2)
    shell("umount", "--lazy", FOLDER)
    catch_up(cluster)
    assert not status(cluster)["gaps"], "the outage made a gap"
    assert "ann" not in cluster.cli("tokens", "list").stdout.split(), "the token was not revoked"
    for words in ["changes"], ["history", "wallet", "--json"]:
        callers = [line["caller"] for line in lines(cluster, *words) if "changes" in line]
        assert len(callers) == PAYMENTS, callers
        expect(f"`{words[0]}` names a revoked token", set(callers) == {"ann"}, callers)
