"""The parts of the check, under the names by which the rows of the list refer to them."""

import sys
from typing import NamedTuple

from .lab import PROGRAM
from .probes.catalog import KNOWN_ISSUES, PROBES


class Part(NamedTuple):
    """A command that exits with 0 if all held, 1 if a promise broke, and 2 if it could not tell."""

    command: list[str]
    # It shows that a check is not blind, by breaking a promise on purpose. So it is sound only if
    # it fails, with a last line that this pattern finds.
    must_fail_with: str | None = None
    # It shows an open bug. So it is expected to fail, and fails the run once it holds.
    is_known_issue: bool = False


def module(name, flags="", **rest):
    return Part([sys.executable, "-B", "-u", "-m", f"promise_check.{name}", *flags.split()], **rest)


def program(words):
    return Part([PROGRAM, *words.split(), "--dir", "run"])


PARTS = {
    "faults:restless": module("faults", "--restless --doctor"),
    "faults:five-replicas": module("faults", "--stores 5 --replicas 5 --tls --id-window 30s"),
    # With these groups, a node's two logs begin with different batches of one length.
    "faults:more-nodes": module(
        "faults", "--stores 5 --journal-groups 3 --record-groups 5 --id-window 30s"
    ),
    "faults:many-workers": module("faults", "--workers 26 --cache-mib 1 --rate 300"),
    "faults:clocks": module("faults", "--checker verify --kinds clock,process"),
    "faults:endure": module("faults", "--endure"),
    "faults:long-pauses": module("faults", "--kinds pause_one,pause_leader_and_worker --hold 40"),
    "faults:disks": module("faults", "--kinds disk"),
    # With no upgrade among its faults, so that issuers and the audit log are in use throughout.
    "faults:credentials": program(
        "verify --tls --seconds 120 --faults kill-worker pause-worker isolate-worker"
        " kill-store-leader restart-all"
    ),
    "faults:witnesses": module("faults", "--kinds marker --tls"),
    "faults:reshaping": module("faults", "--kinds reshape,process,network"),
    "faults:shortages": module("faults", "--kinds shortage"),
    "faults:delays": module("faults", "--kinds delay,process,disk,reshape --rate 300"),
    "faults:far-apart": module("faults", "--delay-ms 25 --rate 100"),
    "power:three-replicas": module("power"),
    "power:five-replicas": module("power", "--stores 5 --replicas 5"),
    "power:moves": module("power", "--stores 4 --moves"),
    "power:one-replica": module("power", "--stores 1"),
    "power:dev": module("power", "--stores 0"),
    "sabotage:old-disks": module(
        "faults", "--kinds sabotage --seconds 30", must_fail_with="1 commits survive"
    ),
    "sabotage:no-sync": module("power", "--no-sync log", must_fail_with="after cut"),
    "postgres:outside": module("postgres"),
    "postgres:shards": module("postgres", "-shards 3 -rate 600 -id-window 60s"),
    "postgres:verify": program("verify --postgres 1"),
    "postgres:tokens": program("verify --postgres 1 --tls --seconds 60"),
    "postgres:deposed": program("verify --postgres 1 --faults depose-primary"),
    **{f"probe:{name}": module("probes", name) for name in PROBES},
    **{f"known:{name}": module("probes", name, is_known_issue=True) for name in KNOWN_ISSUES},
    "bench:paused-owner": module("bench", "paused-owner"),
    "bench:storms": module("bench", "storm storm-flood"),
}
NEED_AN_OLD_BUILD = ["probe:formats", "probe:old-backup"]


def named(name):
    """The parts that a name stands for: one, or all of a kind, as in `faults`."""
    return [part for part in PARTS if name in (part, part.split(":")[0])]
