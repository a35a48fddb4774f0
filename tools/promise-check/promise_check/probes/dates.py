"""What one wrong clock must not change: the archive's times, tokens' lives and the audit log."""

import json
import time

from ..lab import until
from .archiving import ARCHIVE, FOLDER, as_time, catch_up, lines, pay, status
from .clocks import (
    restart_postgres,
    start_worker,
    stop,
    with_a_clock_for_a_worker,
    with_a_clock_for_postgres,
)
from .cluster import Cluster, kill
from .expecting import expect

HOUR_S = 3600


def time_between_cuts() -> str:
    """A time that is some cuts away from all that was done before, and all that follows."""
    time.sleep(2)
    middle = as_time(time.time())
    time.sleep(2)
    return middle


def restore_by_a_wrong_clock() -> None:
    """The store's clock is 15 s ahead of three workers'."""
    cluster, clock = with_a_clock_for_postgres()
    cluster.cli("archive", "start", ARCHIVE)
    clock.set(15)
    time.sleep(20)
    before = pay(cluster, 20)
    to = time_between_cuts()
    pay(cluster, 20)
    catch_up(cluster)
    new = Cluster(workers=1, stores=1, module=None)
    done = new.cli("restore", ARCHIVE, "--to", to, check=False)
    print(done.stdout + done.stderr)
    is_right = done.returncode != 0 or new.export().keys() == before.keys()
    expect("a restore gives the time that was asked for, or fails", is_right)


def promotion_time() -> None:
    """The primary's store is a minute ahead, and its workers die amid payments."""
    cluster, clock = with_a_clock_for_postgres()
    cluster.cli("archive", "start", ARCHIVE)
    standby = Cluster(stores=1, module=None)
    standby.cli("standby", "follow", ARCHIVE)
    catch_up(standby, "standby")
    clock.set(60)
    time.sleep(5)
    sent_s = pay(cluster, 40, pause_s=0.03) | pay(cluster, 3, pause_s=0)
    kill(*cluster.workers)
    standby.cli("standby", "promote", "--accept-data-loss", "--timeout-ms", 90_000)
    named_s = status(standby, "standby")["latestMs"] / 1000
    lost = sent_s.keys() - standby.export().keys()
    assert lost, "no payment was lost"
    late_s = named_s - min(sent_s[id] for id in lost)
    expect("no lost payment was sent 10 s before a promotion's time", late_s < 10, late_s)


def after_a_fast_boot(*archive_flags: str) -> Cluster:
    """A cluster with an archive, whose store has booted a day ahead and been put right."""
    cluster, clock = with_a_clock_for_postgres(workers=2)
    cluster.cli("archive", "start", ARCHIVE, *archive_flags)
    time.sleep(2)
    clock.set(24 * HOUR_S)
    restart_postgres(cluster, clock)
    assert until(lambda: any(gap["toMs"] for gap in status(cluster)["gaps"]), 60), "no new base"
    clock.set(0)
    time.sleep(5)
    return cluster


def fast_boot_pruning() -> None:
    """An archive that keeps 6 s runs on for 30 s, at two cuts a second."""
    pay(after_a_fast_boot("--keep", "6s"), 60, pause_s=0.5)
    cuts = len(list(FOLDER.glob("timelines/*/cuts/*/*")))
    assert cuts, "no cut was found"
    expect("cuts that no restore needs are deleted", cuts <= 50, f"{cuts} cuts")


def fast_boot() -> None:
    """The archive then loses a segment."""
    cluster = after_a_fast_boot()
    pay(cluster, 10, pause_s=0.2)

    def is_whole() -> bool:
        time.sleep(3)
        return cluster.exit_code("restore", ARCHIVE, "--check") == 0

    assert is_whole(), "the archive was not whole to begin with"
    max(FOLDER.glob("timelines/*/log/*/*"), key=lambda it: it.stat().st_mtime).unlink()
    expect("a new base follows a lost segment", until(is_whole, 60), status(cluster))


def feed_until() -> None:
    """The store's clock is an hour ahead for 2 s, between two rounds of payments."""
    cluster, clock = with_a_clock_for_postgres()
    cluster.cli("archive", "start", ARCHIVE)
    since = time_between_cuts()
    paid = pay(cluster, 10)
    time.sleep(2)
    clock.set(HOUR_S)
    time.sleep(2)
    clock.set(0)
    time.sleep(3)
    paid |= pay(cluster, 10)
    end = time_between_cuts()
    dates = [line["at"] for line in lines(cluster, "changes") if line.get("id") in paid]
    assert len(dates) == len(paid) and all(since < at < end for at in dates), dates
    done = cluster.cli("changes", "--since", since, "--until", end, check=False)
    missed = paid.keys() - {json.loads(line).get("id") for line in done.stdout.splitlines()}
    expect("the feed has all between its times, or fails", done.returncode or not missed, missed)


def create_token(cluster: Cluster, life: str) -> str:
    words = ["tokens", "create", "checkout", "--scopes", "run", "--expires", life]
    return cluster.cli(*words).stdout.strip()


def token_ends_early() -> None:
    """The clock of the worker that holds a key is past a token's end, and is then put right."""
    cluster, clock = with_a_clock_for_a_worker()
    cluster.env["LEASEFLOW_TOKEN"] = create_token(cluster, "1h")

    def is_refused(worker: int, key: str) -> bool:
        done = cluster.cli("run", "add", json.dumps({"key": key}), worker=worker, check=False)
        assert done.returncode == 0 or "token" in done.stderr, done.stderr
        return done.returncode != 0

    assert not any(is_refused(0, "budget") for _ in range(30)), "the token was never good"
    clock.set(2 * HOUR_S)
    time.sleep(2)
    refusals = sum(is_refused(worker, "budget") for worker in (1, 2, 1, 2))
    expect("workers with right clocks take a good token", not refusals, refusals)
    clock.set(0)
    expect("so does one whose clock is put right", until(lambda: not is_refused(0, "new"), 30))


def promotion_drops_tokens() -> None:
    """The clock of a standby's oldest worker is past the end of one of the primary's tokens."""
    primary = Cluster(workers=1, stores=1, tls=True)
    create_token(primary, "8h")
    primary.cli("archive", "start", ARCHIVE)
    standby, clock = with_a_clock_for_a_worker(module=None)
    standby.cli("standby", "follow", ARCHIVE)
    for worker in standby.workers[1:]:
        stop(worker)
        start_worker(standby, worker)
    catch_up(standby, "standby")
    clock.set(9 * HOUR_S)
    time.sleep(2)
    standby.cli("standby", "promote", worker=1)
    clock.set(0)
    is_listed = until(lambda: "checkout" in standby.cli("tokens", "list").stdout, 10)
    expect("a promoted standby has a token that has not ended", is_listed)


def audit_dates() -> None:
    """Audited calls go through a worker that is two hours behind."""
    cluster, clock = with_a_clock_for_a_worker()
    cluster.cli("audit", "start", worker=1)
    clock.set(-2 * HOUR_S)
    time.sleep(5)
    cluster.cli("export", worker=0)
    cluster.cli("tokens", "create", "spare", "--scopes", "admin", worker=0)

    def missing(*flags: str) -> set[str]:
        events = lines(cluster, "audit", "--json", *flags, worker=1)
        return {"export", "create-token"} - {event["action"] for event in events}

    assert not missing(), "the whole log lacks them"
    missed = missing("--since", "1h")
    expect("the last hour's audit log has the calls that were just made", not missed, missed)
