"""Runs a part in namespaces and a scratch folder of its own, and saves what it found."""

import os
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from . import own_tests, results
from .lab import SCRATCH_VARIABLE
from .parts import PARTS
from .results import BROKEN, HELD, KNOWN_ISSUE, UNCLEAR, Result

# The shell stays as the first process, to reap the nodes that `cluster up` leaves behind.
ISOLATE = [
    *["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c"],
    'ip link set lo up && mount -t tmpfs private /dev/shm || exit 2; "$@"; exit $?',
    "isolated",
]


def new_log(name):
    return results.folder() / f"{name.replace(':', '-')}-{time.strftime('%m%d-%H%M%S')}.log"


def interpret(part, exit_code, last_line):
    """Gives the verdict, and what was seen."""
    verdict = {0: HELD, 1: BROKEN}.get(exit_code, UNCLEAR)
    seen = re.sub(r"^(held|BROKEN|COULD NOT TELL): ", "", last_line)
    if part.is_known_issue and verdict == HELD:
        return BROKEN, f"its known issue no longer shows; if that is fixed, make it a probe: {seen}"
    if part.is_known_issue and verdict == BROKEN:
        # Python also exits with 1 if the part cannot even be loaded.
        return KNOWN_ISSUE if last_line.startswith("BROKEN: ") else UNCLEAR, seen
    if not part.must_fail_with or verdict == UNCLEAR:
        return verdict, seen
    if verdict == BROKEN and re.search(part.must_fail_with, seen):
        return HELD, f"caught, as it must be: {seen}"
    return BROKEN, f"the sabotage was not caught, so the check is blind: {seen}"


def run_part(name, flags, commit):
    part, log, began = PARTS[name], new_log(name), time.monotonic()
    scratch = Path(tempfile.mkdtemp(prefix="promise-check-"))
    # PostgreSQL runs as another user.
    scratch.chmod(0o755)
    with open(log, "w") as output:
        done = subprocess.run(
            [*ISOLATE, *part.command, *flags],
            cwd=scratch,
            env=os.environ | {SCRATCH_VARIABLE: str(scratch)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            check=False,
        )
    lines = log.read_text(errors="replace").strip().splitlines() or ["it said nothing"]
    verdict, seen = interpret(part, done.returncode, lines[-1].strip())
    seconds = round(time.monotonic() - began)
    results.save(Result(name, verdict, commit, seen, " ".join(flags), seconds))
    print(f"{name}: {verdict}, in {seconds} s: {seen:.400}")
    if verdict in (HELD, KNOWN_ISSUE) and not os.environ.get("KEEP"):
        shutil.rmtree(scratch, ignore_errors=True)
    else:
        print(f"    its output is in {log}, and the nodes' logs are in {scratch}")
    return verdict


def run_tests(names, commit):
    log, began, verdicts = new_log("tests"), time.monotonic(), []
    with open(log, "a", buffering=1) as output:
        for name, verdict in own_tests.run(names, output):
            results.save(Result(name, verdict, commit))
            verdicts.append(verdict)
            if verdict != HELD:
                print(f"{name}: {verdict}")
    seconds = round(time.monotonic() - began)
    print(f"tests: {verdicts.count(HELD)} of {len(names)} held, in {seconds} s: see {log}")
    return verdicts
