"""What needs two builds. LEASEFLOW_OLD_BIN names one whose formats are older."""

import hashlib
import time

from ..lab import OLD_PROGRAM, PROGRAM, SCRATCH, shell, until
from .cluster import Cluster, kill
from .expecting import expect


def contents(folder):
    return {
        path: path.is_file() and hashlib.sha256(path.read_bytes()).digest()
        for path in folder.rglob("*")
    }


def run_briefly(*words):
    """Gives the exit code, and the last of what it said."""
    done = shell("timeout", "--signal=KILL", 8, *words, check=False)
    return done.returncode, (done.stdout + done.stderr)[-250:]


def refuses_the_folder(folder, program, command, *flags):
    before = contents(folder)
    code, said = run_briefly(program, command, *flags)
    expect(f"`{command}` refuses a folder of another format", code == 1, said)
    # An older `dev` blames the node that it finds there. No other error counts as a refusal.
    is_old_refusal = (program, command) == (OLD_PROGRAM, "dev") and "already holds" in said
    expect("and says why", "format" in said or is_old_refusal, said)
    expect("and leaves it untouched", contents(folder) == before)


def meet_a_cluster(maker, other, stores):
    cluster = Cluster(stores=stores, program=maker)
    assert cluster.run("add", {"key": "k"}, "first").status == 200
    kill(cluster.workers[1])
    _, said = run_briefly(other, *cluster.workers[1].command[1:])
    expect("a worker of another format is refused", "version" in said, said)
    if stores:
        node = cluster.stores[2]
        kill(node)
        refuses_the_folder(node.dir, other, *node.command[1:])
    expect("the cluster goes on", until(lambda: cluster.value("k") == 1, 40))
    cluster.exit_code("cluster", "down", "--dir", cluster.dir)


def formats():
    """Each build meets the other's cluster on both stores, and its folder of `dev`."""
    for number, (maker, other) in enumerate([(OLD_PROGRAM, PROGRAM), (PROGRAM, OLD_PROGRAM)]):
        print(f"made by {maker}")
        meet_a_cluster(maker, other, stores=3)
        meet_a_cluster(maker, other, stores=0)
        folder = SCRATCH / f"dev-{number}"
        run_briefly(maker, "dev", "--dir", folder)
        refuses_the_folder(folder, other, "dev", "--dir", folder)


def old_backup():
    """An upgrade goes by backup and restore."""
    old, count = Cluster(program=OLD_PROGRAM), 40
    for number in range(count):
        when = {"afterMs": 25_000} | ({"id": f"timer-{number}"} if number % 2 else {})
        assert old.run("set", {"name": "all", "when": when}, f"set-{number}").status == 200
        assert old.run("emit", {"topic": "t", "value": number}, f"emit-{number}").status == 200
        assert old.run("add", {"key": "k"}, f"add-{number}").status == 200
    old.cli("backup", "saved")
    assert old.get("rung/all").status == 404, "the timers ran before the backup"
    kill(*old.nodes)

    new, events = Cluster(module=None), set()
    new.cli("restore", "saved")
    for number in range(count):
        answer = new.run("add", {"key": "k"}, f"add-{number}")
        expect(f"add-{number} replays", answer.field("result") == number + 1, answer)
    expect("and none runs again", new.value("k") == count)

    def have_all_come():
        events.update(event["value"] for event in new.receive("t"))
        return len(events) == count

    expect("events are back", until(have_all_come, 40), len(events))
    until(lambda: (new.value("rung/all") or 0) >= count, 60)
    time.sleep(6)
    expect("each timer ran once", new.value("rung/all") == count, new.get("rung/all"))
